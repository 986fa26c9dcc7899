# R1: a replay served messages from the rank's own future

**How it showed.** After one lost machine a deterministic program printed 21 for 12 and exited with 0. Others hung, or were stopped as "not deterministic".

**Cause.** A wait for a named source that ended as usual left no trace, so a replay made it afresh. If the awaited rank was late, because it was replaying too,
the wait served another port out of turn. What lay there could have been caused by a message that the rank had yet to send again. Wildcards, `MPI_Waitany`,
the file client's caches and the journal's own order all see that.

**Fix.** There are two rules.

1. Every wait is a determinant. It leaves no record, but raises the rank's count of choices (`rank/src/journal.rs`), which travels and is stored with the records.
   This replaces the special cases for windows and acknowledgements.
2. A restored rank serves nobody out of turn, other than as its journal says, until two roll calls in a row have found that every rank has written all that its receivers
   have, and has come to the end of its journal (`Call::all_replayed`).

**The direct path.** No determinant travels directly, so the first rule alone closed that path to all but payloads of 16 KiB. `ocean --profile small` took twice the processor time,
and the tutorial's test ran out of time: `chaos` strikes after each half second of work, so it had twice the faults. So a rank that has direct connections, and has used no window and no synchronous send,
leaves its waits to be counted with its next choice. For those waits the second rule stands alone. It is enough:

- *It is safe.* Whatever depends on a wait having ended as usual depends on bytes that the rank wrote after it. It is a survivor's memory, a checkpoint, a cached message, the launcher's record,
  or a journal. For all but the last, some stream's receiver has more than its sender has written, if only at the end of a chain of replaying ranks. For the last, that journal's end is not reached.
  That needed two repairs: [the end of a journal](r13-last-determinant.md), and [a launcher that is away](r14-silent-launcher.md).
- *It ends.* A wait that first ended out of turn has a record, which closed the direct path and is stable wherever anything depends on it. So no rank needs an unrecorded one in order to catch up.

Since then [every rank counts its waits late](../late-waits.md), which has ended most of the cost below.

**Tests.** The scripts of R1 in `tests/bugs`. `replay/killed-together.py` kills two ranks at once, on one machine and on two, and checks every match; it failed without the fix.
Its program was also run with kills at random moments. Without the fix the third run gave a wrong match.

| Runs | Build | Wrong or hung |
| --- | --- | --- |
| 100, each with two kills of a machine's two ranks or more, synchronous sends | The second rule alone, for all waits; all scripts of R1 passed on it too | 0 |
| 100, each with one kill of two ranks that had direct connections, on one machine in half of them, 3 MiB sends | As shipped | 0 |

**Cost.** Where ranks share cores, every program now has determinants, and pays what one that reads the clock around each exchange pays: piggybacks, or in a large job a sync before messages leave.
So do programs that use fences or synchronous sends, which also lose the direct path for small messages. Any job may now halt where [the promises](../../docs/promises.md) say that determinants can be lost.
After a restore, a synchronous send or a lock that needs serving out of turn waits until the slowest replay has ended. The roll call has one more flag each way.

**Tried.** Counting only at the four places that see the order still hung (`mpi/replay-cycle.py`). Counting every wait and letting direct messages ignore the count does not reopen the path:
each message through the agents brings a new piggyback, which sends the next one through them too.

**Attacked** by running successive kills during a replay, and a stopped launcher, which found R13 and R14. Three runs with four pairs of kills at random moments, among checkpoints, were right; two were under `--protect global`.
A move, an exited rank, a late first synchronous send or window, a rescue and a restart were only reasoned through, and gave neither a wrong match nor a hang.
