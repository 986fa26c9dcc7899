# Counting plain waits late, in every rank

**The problem.** [R1](bugs/r1-replay-out-of-turn.md) made each wait for a named sender a determinant, unless the rank had a direct connection and had used no window or synchronous send.
So on shared cores a deterministic program sent piggybacks with every message, and in a large job it waited for two holders and a disk at every exchange.
With a core for each rank, one that had no remote neighbour closed the direct path for its machine, and one `MPI_Ssend` closed it for good. The floor is no sync and no piggyback at all.

**The rule.** A wait that ends on the port that it named is counted only with the rank's next determinant, output, file request, snapshot or exit. Both exceptions are deleted.
R1's second rule stands alone: a restored rank *keeps to its turn*. It ends each wait as its journal says, or else as usual, until two roll calls in a row have found every replay at its end.

## Why that is safe

Take a wait that ended as usual, in a process that is lost. Its successor can end it otherwise only after it has ceased to keep to its turn.
So it is enough that the successor has passed the wait by then, if anything that remains depends on it. The outcome leaves the process only by what the rank does later:

| What remains | Why the roll call waits |
| --- | --- |
| A survivor has read a later message, also directly or on the same machine | The receiver has more than the sender has written (`Streams::lagging`). |
| A checkpoint has, or a rank that has exited | Their manifests keep the offsets that they had read, and the same holds. |
| It depends on the wait through other lost ranks | The last of the chain lags, and cannot write those bytes before the one ahead of it has. All keep to their turns until none lags. |
| A journal has a later record or count, of this rank or down such a chain | That journal ends only when the message of its last wait has come ([R13](bugs/r13-last-determinant.md)). |
| Output, a file request, an exit | Each takes the count along ([R14](bugs/r14-silent-launcher.md)), and so is a case of the last row. stderr does not, and is not promised to repeat. |

- **Moves.** A snapshot counts all waits before it. A rank that has moved keeps to its turn as well, since it may have been replaying.
- **A second loss during a replay.** A rank that runs nowhere, or that a roll call may have missed, counts as replaying. A rank that was released earlier had written all that its receivers had.
- **Disk recovery.** It asks whether the disks have every determinant that survivors depend on. An uncounted wait needs nothing from a disk, so fewer power cuts halt a job.
- **Global rollbacks and restarts.** Every rank is restored, so all keep to their turns. Checkpoints and the launcher's records bind them as above.
- **Threads.** Where threads share MPI, each turn is still counted at once. Otherwise one thread makes all waits, and another's output or file request counts them as its own would.
  Writing this down showed one gap. A thread that polls until others are done may poll in a replay where it first did not poll at all. Beyond the journal's end, such polls now find nothing while the rank keeps to its turn. No test shows that gap yet, and the runs below came before this change.
- **Synchronous sends and windows.** They make serving out of turn frequent, but nothing above needs it to be rare. Each such service has a record, which is safe before any later byte leaves the machine.

**Why it ends.** A wait that first ended out of turn has a record wherever anything depends on it. So no replay needs a fresh one to catch up.

**What is left.** A rank that prints or uses a file still gives its machine a determinant, and in a large job one sync.

## Evidence

- **The simulator** had never counted waits, but its program could not see their order, so it proved nothing here. With `--ordered` it does, and its ranks keep to their turn.
  None of 3,600 fresh seeds failed (2,000 usual, and 400 each of blackout, direct, uneven and chatty). `--bug out-of-turn` breaks it within 300 seeds. I first made all programs so, which moved pinned seeds away from the faults that they are kept for.
- **Real processes.** `tests/bugs/replay/usual-order.py RUNS SEED` kills a machine's ranks together, once or again in their replay, or destroys the machine. It draws checkpoints, syncing and seven ways to wait,
  with one to three ranks a core. All of 113 runs were right.
- **The gain,** in `counts::a_step_of_a_large_job`: 0.13 syncs and 7.4 socket writes a step, where the bounds were 5.5 and 24. With a clock reading in each step, which is what every program used to cost, they are 2.7 and 13.3.
  The count of determinants stays, since it includes the waits that the exit counts.
