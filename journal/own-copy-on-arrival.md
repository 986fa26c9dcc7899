# A rank that arrives keeps three copies (S11)

**The problem.** A rank that had just come to a machine had no [own copy](room-for-own-copies.md) there until its checkpoint had been fetched from a holder, a second time after a restore.
If both holders were destroyed by then, a mere cut or restart of that machine [lost the job](simulator.md#a-cut-just-after-an-arrival).

**The rule** (`replica/arrivals.rs`). No copy that exists is dropped before the own copy is durable.

- **After a restore,** the own copy is written from the memory that the checkpoint was fetched into. The rank starts at once. The write needs no network, and outlasts the machine's being given up.
  That memory is also the rank's buffer, so its first snapshot waits for the write, and the agent compares the checksum with that of the fetch.
- **After a migration,** the old machine keeps its copy, and asks the rank's present machine five times a second whether it has its own. A drain ends only then. A later checkpoint ends the wait too, and so does a full disk.
- **The new machine's log counts from the start,** without a roll call, and even without its checkpoint: it is lent to the old machine, whose own log is soon too short.
- A roll call during which a rank has moved makes nothing stable, since it may have settled the copy on neither machine. This was found by reasoning, and no test reaches it.

| Considered | Why not |
| --- | --- |
| Migrate only to a machine that has stored the checkpoint | It puts a second transfer before every move, and drains have deadlines. |
| Make the migration's image the own copy | It is no checkpoint: its log comes in two parts, and the outcomes that only it rests on need not be stable. |
| The new machine tells the old one | The rank may move on first. Asking whoever runs it needs no state. |
| Keep the old copy until the next checkpoint | A drain would take minutes. |

The question and its answer are frames that existed, and the fold is as it was, so there is no new format.

**What failed.** At first 19 of 40 jobs were still lost where the new machine restarted 0.6 to 1 s after a move, with transfers of up to 1.5 s (25 before). The drained machine judged by its copy's flag whether the rank had left,
and proposed `Left` in the tick before that flag fell. It now goes by the fold, and none is lost.

A drain of 256 MB then took 11.9 s on a busy machine, 9 of them after the moves: the own copy waited for its rank to be at rest, and gave way to others. Pressing it gave 11.9 s too, since it still ran on idle time for 8 s.
It is now urgent once an empty machine that is leaving asks for it. The write after a restore does run on idle time, for up to 4 s and one more for each 32 MB.

**What it costs.** A drain lasts one transfer longer, though no rank waits for that. The old machine has one image for that much longer. A restore takes one transfer less.

## What is left

The rank's earlier machine and both holders are destroyed, and the new one loses power before its copy is written. Three disks had the checkpoint then, and all are gone.
To write before the rank starts would change nothing: the same faults would lose a rank that had not started.
After a migration the new machine has not even a checkpoint in memory, so there a cut does the same, if the old machine is destroyed before its drain is over.

**Tests.** The last five of the simulator's `own_copies`.
