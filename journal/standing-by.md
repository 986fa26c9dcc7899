# Keeping generations in memory going through losses

**The problem.** [Generations in memory](generations-in-memory.md) were meant to come every 20 s, and came every 90 s. One seed had given a goodput of 0.55. Three seeds showed worse: two of them spiralled, and did worse than without the setting.

**How we knew.** [`holdfast-sim goodput`](goodput-at-full-size.md) now says where the time goes, and `--timeline` lists losses, orders and commits. Detection takes under 1 s and a restore 7.4 s, which is the link. All the rest is the age of the checkpoint.

## What it gives

These are 36 machines of 8 ranks and 20 GB, for 1,200 rounds with `--checkpoint-every 40`, on the same seeds and with the same machines spared. Snapshots and starts are free.

| Seeds 1, 2, 3 | Goodput | Together |
| --- | --- | --- |
| Silent, without the setting | 0.459, 0.390, 0.422 | 0.42 |
| Silent, the first version (losses end after 3,840 s, which flatters it) | 0.189, 0.634, 0.192 | 0.25 |
| **Silent, now** | **0.743, 0.789, 0.784** | **0.77** |
| **Nine in ten with 120 s of notice, now** | **0.890, 0.918, 0.899** | **0.90** |

A silent loss's stall has a median of 25 s, and nine in ten are under 55 s. The restored checkpoint is 22 s old in the median. The last rule below came after these runs, and acts only on longer ones.

**Stalls hide in each other.** They add up to 42% of that time, but cost 23%, since a stall spreads slowly round the toy program's ring. `--tight` spreads it within a few rounds, as reductions would.
With two ranks a machine, that gives 0.764 and 0.760, where stalls add up to 30%. Seeds 3 to 5 gave 0.704, 0.853 and 0.763. 
**If a snapshot also costs 2.1 s and a start 0.6 s, seeds 1 and 2 give 0.702 and 0.682,** which is the figure to expect of real machines at best.

## The changes, each by itself

Each was switched off alone, with `--tight --ranks-each 2` on seeds 1 and 2. With all, those give 0.764 and 0.760. One run scatters by about 0.03.

| Change | Without it |
| --- | --- |
| **A rank stands by its last checkpoint** while it replays, moves, or its keeper has no room. It pledges that one again, so its senders' new checkpoints owe all that it lacks. No log entry is needed, and the keeper only gives it a new number. A generation is saved only if no rank stands by. | 0.347, 0.662 |
| **An heir takes its place in the triple whatever its zone,** and one from the right zone is preferred. Before, a third machine held double, and every generation waited twice as long for its link. | 0.733, 0.575 |
| **A save's first copy comes from the rank's own snapshot,** which stays until one disk has it. The save so outlasts its keeper. | 0.752, 0.722; seven saves abandoned for three |
| **A new holder gets the checkpoint that is being saved first,** and the commit makes it count. | 0.746, 0.758; four saves for six |

These were not measured by themselves:

- Copies of a save that are read from memory have the priority of generations. Once a later generation needs the room, they come from a disk.
- After a loss before the first save, the first generation goes to memory. Otherwise each loss would replay from the program's start.
- A rank that is restored from memory fetches its own copy before the repairs.
- A commit secures the ranks that it saves. So no holder that returns can be reinstated with a checkpoint whose logs have been trimmed.
- Whether machines have the memory is judged at each commit. One crowded moment used to end generations in memory for good.
- No rank goes alone while losses put a save off. That would have the save abandoned, and every rank with a gap parked.

## Saves

A save is committed when every wanted holder has it. An heir must write 120 GB before that, and generations leave it 58% of its disk's rate. So it takes 200 s, in which the next loss nearly always comes.
By arithmetic, that is a save in 1,100 s. Giving the heir the new checkpoint first makes it 110 s, and the measured mean is 330 s, with 885 s at worst. **Logs still reach 110 GB a machine, and 160 GB in one run.**

[Commits](commits.md) rejects that order, since a rank is short of a copy for longer. At first it was so for the whole save. Now the repair goes on at the next loss, and the holder keeps both checkpoints, so it takes up to twice as long as otherwise.
It is never put off for a drain, or for a rank without another holder. One scaled run on real processes lost a second machine of a copyset within that time.

The next step is not built. A lost holder that had already sealed need not hold the commit up, since its disk has the checkpoint should it return. The commit must then name the ranks that it does not secure.

## What was tried and taken out

The history has each of these, behind a switch.

| Trial; seeds 1 and 2 as above | Goodput | Verdict |
| --- | --- | --- |
| Half of the ranks replay on a second spare, and go home in the next stall | 0.768, 0.712 | No. Checkpoints were 5 s older when restored, perhaps as moves break generations off. A rank alone on a machine is no faster in the simulator, so this may differ on real ones. |
| A drain waits up to 80 s of its 120 s for a stall or another drain | 0.882, 0.945 for 0.847, 0.899 | It gains 0.04. But the protocol is not told when a notice ends, and one of 30 s would become a loss. |
| Generations 1.5 times as far apart as they take, for 2 | 0.754, 0.760 | No gain, and saves are rarer. |

## What failed

- **A keeper's answer for a rank that stood by** was taken for that of its next snapshot, which was then never packed. Twelve saves were abandoned in one run, and no checker saw it, since it only costs time.
- **A generation that is to be saved waited for replays,** and left every survivor's checkpoint a minute old. It is now ordered only while no rank would stand by, unless the save is overdue.
- **A new root's first roll call has no interval.** Ranks took that for the end of their patience, and gave the save up. With that mistake, seed 1 of the first table was stopped unfinished. That it was the cause is not shown.
- **The wrong guess** was that room at the keepers cost the most. The timelines showed as much waiting for replays, and for the link of a holder with a double share.

## How it was checked

No promise was broken in 3,050 seeds of `--successive --in-memory`, or in 1,400 with `--deferred` too. They ran on five versions as the work went on; 400 ran on the last.

| 2,900 seeds of `--successive`: 900 from 203,000, and 2,000 from 300,000 | A job halts, or takes survivors back | A job fails, rightly |
| --- | --- | --- |
| Without | 34 | 185 |
| With `--in-memory` | 46 | 167 |

**23 seeds halt only with the setting, and 11 only without.** The two runs of a seed soon differ in their timing, but that is more than chance is likely to give. [A later note](halts-with-memory.md) explains it.
None of the 23 parks a rank beforehand. In all but 301,588 a machine comes back with an old disk, and in 301,309 and 301,972 a repair had been put off for a save.

With the setting off, 160 seeds of four kinds had exactly as many events as before. **That is far from a million seeds, and two of the [open points](generations-in-memory.md#open) can stop a job, so the setting stays off.**
