# Generations in memory under losses, on real processes

**The problem.** The simulator gave [0.77](standing-by.md), and a scaled job on real processes [0.19 to 0.25](memory-on-real-processes.md#what-it-gains), where 0.50 was the aim.
That job has 12 machines on slow links. A machine's state takes 13 s to cross its link, and one is lost every 70 s. Most runs here divide its state and times by two, and record each link's rate beside the steps.

## Where its time goes

Of each 35 s between losses, in one run before these changes:

| | Seconds | Why |
| --- | --- | --- |
| Detection and restore | 8 | The link needs 6.7. |
| Replay | 7 to 14 | The checkpoint is 12 to 25 steps old. One generation falls in each stall, and the next seldom ends before the next loss. |
| Running | 13 to 20, at half of the pace | Without transfers the pace is 0.85. Beside a generation it is 0.57, and 0.3 with repairs and a save too. |

**The roofline of this design is about 0.4 there.** A generation takes as long as a restore, so a checkpoint is 1.5 times that old at best, which is 10 s. Its replay takes 8 s at a pace of 0.8.
That leaves 19 s of 35, at that pace. The aim of 0.50 needs a restore that is spread over several spares' links. The real case has links that are twice as fast for its state.

## The changes

| Change | Why | Its gain |
| --- | --- | --- |
| **A transfer keeps a slow link's queue short** (`net/src/blob_store/pace.rs`). Its send buffer shrinks while round trips are over 8 ms longer than the shortest. | Each step of a reduction waited behind 50 ms of images, twice. | With the links always busy and no losses, the pace is 0.760, 0.771 and 0.790 for 0.676, 0.656 and 0.686. Those pairs ran side by side, and had the changes below too. A generation takes about 15% longer. |
| **A rank that replays stands by its saved checkpoint,** or the program's start, while no sender can have a gap. | The first generation waited for such a replay, and the next loss then replayed from the start too. The profile `large` on four cores had no checkpoint in 150 s. | Not measured by itself on real processes. |
| **A generation in memory is guessed to cost a third of a save,** and never more than the time that it takes. | The dearest machine counts. Under steady losses one is always new, and reports the guess for a save. | With the rule above, the simulator gives 0.706 for 0.687 over six seeds. Two gain 0.03 and 0.06, and four stay as they were (18 machines of two ranks, `--tight`, 600 rounds, with the costs of snapshots and starts). |
| **Ranks expect a save to take at least two generations,** and are as patient before the first save, or while they may have gaps, as otherwise. | A first save of ranks that had yet to grow took under a second. Ranks then gave the next one up, and went alone with all of their logs. A machine that was crowded for a moment had six ranks parked likewise. | Not measured by itself. |

The first change is made only under `--checkpoint-in-memory`, since other jobs transfer for a smaller part of their time, and nothing was measured of them.

## What they give together

**The aim of 0.50 is missed.** At the job's full scale, with `--checkpoint-every 55s`, one run of four losses gave **0.35**, and one of the build before these changes 0.32 just afterwards. So most of the rise from 0.25 is not their gain. Restores took 14 to 15 s, and replays 23 to 30 s.
At half scale, one run before the changes and one with their first form both gave 0.28. Whether a generation ends just before a loss or just after it decides as much as the changes do, so single runs show little.

No promise was broken in 2,000 seeds of `--successive --in-memory`, or in 1,000 with `--deferred` too.

A job of 16,000 small ranks on real one-core machines ran once with the option, before these changes. Its bytes were right, but 16 links were relayed for a while, nearly all during generations in memory.
Those are urgent, so all 32 of a machine's images start at once, which probably crowds the links' own frames out. The option is not meant for such a job, and nothing was changed.

## Not built

- **The own copy of a save from the snapshot.** It now crosses the link again, and is often read from a disk. That is half of a save's traffic. It would keep the snapshot's memory for longer, and so the rank from its next generation.
- **Generations back to back.** With stalls as frequent as here, the arithmetic gives nearly the same mean age, and saves would have no link left.
- **Replay on the keeper,** which needs no transfer. This job only sleeps, so it would gain much, and a real one would run on shared cores until its move.
- **Anything for the heir.** It takes in its ranks, their own copies, two machines' copies, a save and every generation, and one was still short of copies two losses later. No save after the first was committed in these runs.
