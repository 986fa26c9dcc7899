# Generations in memory, and the deferred replay

`holdfast run --checkpoint-in-memory` turns this on. This note has the protocol and the simulator, and [another](memory-on-real-processes.md) the real processes.

**The problem.** A job with 20 GB and 8 ranks on each machine loses one every 70 s. A save writes 60 GB to each disk, which takes a minute, so a lost machine replays
for longer than the time until the next loss. [Commits that outlast losses](commits.md) keep such a job going, but at [0.39 of its pace](goodput-at-full-size.md).
The same state crosses a link into another machine's memory in 7 s.

## The design

**A generation goes to memory** (`cluster/in_memory.rs`, `local_rank/in_memory.rs`, `replica/memory_copies.rs`). It is ordered, pledged and packed as ever. But each image goes to the memory of one holder,
its *keeper*, and the entry `CommitInMemory` trims nothing and calls nothing saved. It is never late, and waits for no repair. A rank that cannot join it [stands by its last checkpoint](standing-by.md). Two begin at least twice as far apart as one takes. A job's first generation goes to the disks, unless a loss comes first.

**Now and then one is saved** (`round/saves.rs`, `local_rank/save_from_memory.rs`). The other holder, the keeper and the rank's own machine write it in turn, at the priority of repairs, while later generations go to memory.
An ordinary `Commit` saves it, once both of each rank's wanted holders have sealed, and so has its own copy. `--checkpoint-every` is the time between those saves. Without it they begin twice as far apart as they take.

- A process that is restored from memory, or moves, carries the save on. So a loss only delays it.
- A process that starts from its saved checkpoint needs the logs that the save would trim. It has the save *abandoned*, as does a rank whose only copy has gone with its keeper, or one that must be saved alone.
- A keeper has two images of a rank at most. The rank stands by the later one until the one that is being saved is on a disk.

**A lost rank is restored from memory** if a holder has a checkpoint there that is no older than the saved one (`local_rank/memory_search.rs`), and else as before. A migrating rank takes along only its log since that checkpoint.
Either has a *gap* in its logs, until a save reaches beyond that (`channel/gaps.rs`).

**A deferred replay fills the gaps** (`local_rank/deferred_replay.rs`, `shard/parked.rs`), when a receiver asks for bytes that lie in one, or the rank is to be saved alone.

1. The rank halts as for a migration, and its image and log are *parked* in its machine's memory.
2. A second run starts from the saved checkpoint, and stands still for good at the last byte of the gaps.
3. The parked image goes on, with both parts of the log.

Each process has its own epoch, by the entry `NextProcess`. To the fold, the holders and the peers those are two crashes that do not count. The launcher is told `DeferredReplay` and `Unparked`, and never `Restored`.
Frames and the fence are as they were. Streams have two new cases: a request from before a log's start asks for the gap where it used to halt the job, and a local receiver is not given a log that begins after what it has read.

**Why that is safe.** It rests on three things, and on no property of a commit in memory.

- A checkpoint in memory is a true state of its rank, whose outcomes are on disk, and no earlier than the saved one. So its senders still have, or can write again, all that it has yet to read.
- A gap lies between the saved checkpoint and the parked one. The second run so repeats only what the journal has, and makes no outcome.
- Nothing is packed that owes bytes in a gap, and no save is committed unless every rank's present process is at or beyond its checkpoint.

The commit in memory only picks checkpoints that fit together, so that deferred replays are rare.

**A rank with a gap that loses both holders** cannot be saved alone, and cannot have a second run without its saved checkpoint. It passes on its own copy, or that of a holder which has come back.
With neither, it asks for a generation on the disks, as under `--protect global`. If a receiver asks for the gap first, it is parked and becomes unavailable, and the job names the machines that it waits for.

## What it gains

**This first version missed the aim of 0.70 with silent losses;** [the next](standing-by.md) has today's figures. All figures are from [`holdfast-sim goodput`](goodput-at-full-size.md), with `--in-memory` and 1,200 rounds. Each is one run of 14 to 32 losses, and they scatter by about 0.1.

| Pool | Losses | Without | With generations in memory |
| --- | --- | --- | --- |
| 36 machines of 8 ranks | Silent | 0.376, 0.395 (`--spare-for 0`) | **0.553** for seed 2. Seed 1 was stopped unfinished, after more processor time than seed 2 took. |
| The same | Nine in ten with 120 s of notice | Not run | **0.878** for seed 1 |
| 36 machines of 2 ranks | Silent | Not run | 0.645, 0.487 |
| 18 machines of 2 ranks | Silent | Not run | 0.728, 0.644 |
| The same, where a snapshot costs 2.1 s and a start 0.6 s | Silent | Not run | 0.569 for seed 2. Seed 1 spiralled (the first open point), and was stopped below 0.2. |
| 18 machines of 2 ranks, `--spare-for 0`, an earlier version | Silent | Not run | 0.200 |

The first row's two columns do not spare the same machines, and no drain was simulated without the setting, so the notice's figure is not shown to be this design's gain. The deferred replay gains nothing by itself.

**Where the rest goes.** The run of 0.553 committed 18 generations in memory in 1,608 s, where one in 20 s was intended, and parked no rank. Its keepers waited long for room: one keeper whose disk is busy with a repair holds up the generation of all.
That should grow with the pool, and is the first thing to mend. A third image ends the wait, and was tried only on 18 machines. Without that memory, a keeper's disk must write the pinned checkpoint before all else, or a blocked rank must turn to another keeper.

## How it was checked

`--successive` draws the usual, chatty, blackout and burst faults after one to three losses or moves, in jobs that are seldom saved. `--deferred` forces deferred replays of whole logs, and aims more faults at their steps.

| Seeds 100,000 to 101,199 of `--successive` | Broken promises | A job halts, or takes survivors back | A job fails, rightly |
| --- | --- | --- | --- |
| Without | 0 | 14 | 78 |
| With `--in-memory` | 0 | 15 | 79 |

With it, 478 of those seeds restore a rank from memory, and 167 unpark one. The two runs of a seed soon differ in their timing, so six halt only with the setting and five only without. None of the six parks a rank or finds a log outdated.
Another 400 seeds pass with `--deferred` too. Some 4,000 seeds on earlier versions found the faults below. **That is far from the million seeds that turning it on would take.** With the setting off, 100 seeds had as many events as before.

The checkers have learnt three things, and `tests/simulator/in_memory.rs` shows that they catch five planted bugs.

| Invariant | Planted bug |
| --- | --- |
| A second run makes no outcome, and stays behind its parked rank (`check/parked.rs`) | `SecondRunGoesOn` |
| After a parked process, the next one that is no second run begins no earlier, in whatever epoch (`check/saved.rs`) | `NoParking` |
| No log is trimmed beyond what a checkpoint on some disk has read (`check/trims.rs`) | `TrimInMemory`, `SavedInMemory` |
| As before, no receiver finds a log outdated | `NoGaps` |

## Options

| Option | Verdict |
| --- | --- |
| List the ranks with gaps in the fold, and replay all of them before any rank starts from its saved checkpoint | Not needed. The receiver's `Resume` names the very stream, so only the ranks that are missed replay. One whose saved copies are away then holds up nobody who does not need it. |
| Discard all checkpoints in memory at such a restore | Not needed, since any is safe. A disk recovery or global rollback still discards those of the ranks that it revives. |
| Close the second run's gate | Its receivers replay in step with it, and need its bytes as they come. Local ones read its log in place, past any gate. Stopping it at the gaps' end is exact, and leaves the gate alone. |
| No parking: let the second run become the rank | It takes no longer, since the job waits for the other replay anyway. But a survivor would go back, and would be lost with its saved copies. |
| Keep the first process frozen beside the second | It would spare the snapshot, and so serve a rank that cannot take one. But every table of the agent is by rank. It is the fallback if the first open point below matters. |
| Send the log to the keeper too, so that there is no gap | That is 60 GB more a machine. And it is one copy, so a gap remains when that keeper is lost. |
| Save by today's generations, beside those in memory | Under steady losses those leave ranks out, and a peer with a gap cannot owe such a rank its log. Nearly every save would take deferred replays. |
| Commit a save though a rank has lost a holder since its seal | Saves would wait for no repair. It is not built, for [the reason that commits do not](commits.md): logs would be trimmed for a checkpoint that only one other machine has. |
| A third image at the keeper, so that no generation waits for a save | 0.701 and 0.692 against 0.644 and 0.728 on 18 machines of two ranks. One of four runs with three was stopped unfinished. A machine would need 5.5 times its state. Try it on 36. |
| Any holder's turn, or only those that are ready, as keeper | Any. After a loss the one ready holder would keep twelve ranks for eight. |

## What failed

- **Generations back to back.** A snapshot that costs nothing made the schedule order one at once after the last. They go first on every link, which by the rule of priorities leaves saves and repairs a seventeenth. They are now twice as far apart as they take.
  Three times gave 0.651 and 0.684 where twice gives 0.644 and 0.728 (18 machines of two ranks, seeds 2 and 1), which is within the noise.
- **Generations behind repairs.** The repairs after a drain have `Priority::Move`, which is probably why one run committed only two generations in 100 s. Transfers to memory now have that priority too. Its gain was not measured by itself.
- **All three copies of a save at once.** They then all end after a minute, in which the keeper has the only copy, and five saves of six were abandoned. The other holder now goes first, then the keeper, then the own copy.
  On the seed that showed it, the same three early saves were still abandoned, so no gain is shown.
- **Going alone after four intervals.** One late save had ranks go alone, which abandoned it and took deferred replays. They now wait sixteen times as long as the last save took.
- **A parked rank that became unavailable** was placed on another machine after its disk recovery, and so went back. And a job whose ranks were all parked counted as having no survivor, and was rolled back without consent.
  The checker of promise 3 found both in the first 1,000 seeds. The fold now knows where a rank is parked.
- **A local receiver** that had yet to read a gap was given its sender's new log in place. And **full logs** took a generation in memory for a save, and so never raised their limit.

## Open

1. **A restore from a saved checkpoint is dear, and in a small pool it spirals.** The save is up to ten minutes old. Each neighbour that is lost or restored from memory meanwhile needs a second run of that length, for which the others wait.
   On 18 machines one such restore all but stopped a job for over 1,200 s, and another for 2,000 s. It takes the loss of a rank's machine and its keeper between two generations. Among 2,000 machines that should be one loss in about a thousand, and seldom spread; this is arithmetic only.
2. **Saves are too rare,** and logs reach over 100 GB a machine. [What has been tried](standing-by.md#saves) shortens that by less than is needed.
3. **A rank that cannot take a snapshot cannot be parked.** If its gap is asked for, the job stalls until it can.
4. **A fault that replays alone without this setting can stop a job with it.** A rank is restored from memory, both of its holders are destroyed before its own copy has come, and a receiver then goes back to its saved checkpoint.
   No seed has shown that, but nothing prevents it. The own copy now comes before the repairs, unless a save is under way.
