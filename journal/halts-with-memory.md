# Why more seeds halt with generations in memory

**The problem.** In [paired seeds of `--successive`](standing-by.md#how-it-was-checked), more jobs halted with `--in-memory` than without. That was more than chance, and nobody knew why.

**The answer.** They are halts of one documented kind, which has nothing to do with a checkpoint in memory. The setting gets the job going again sooner, and only a job that is going can meet that kind.

## The seeds

Seeds 300,000 to 302,999 were run both ways, and none broke a promise. 19 halted both ways, 11 only without the setting, and 26 only with it. Those 26 were traced both ways.

In 25 the disk recovery's inventories say the same:

- A rank's machine and both holders were struck together, and its own machine came back with an old disk, or not at all. So its synced log is gone.
- The holders have its saved checkpoint. But their disks have its outcomes only up to one of the last few roll calls, and survivors depend on later ones.

[That halts any job](../docs/faults.md#when-a-machine-and-both-its-holders-come-back). No inventory lacked a checkpoint, and no rank had been parked. In 14 of the 25, no rank had been restored from memory at all.
The 26th, 301,588, halted before any commit in memory, with two machines destroyed. It ceased to with an unrelated change of timing, and its inventories were not read.

So the question is whether survivors depend on an outcome of the last few hundred milliseconds. This is what the job was doing when the burst came:

| | Replaying or restoring | Taking a generation | Computing or moving |
| --- | --- | --- | --- |
| The 26 runs that halted, with the setting | 6 | 4 | 16 |
| The same seeds without it | 19 | 7 | 0 |

Each of these scenarios begins with a loss, and saves seldom. Without the setting, most are still replaying that loss, often from the program's start. Survivors then stand still, and make no new outcomes.
During a replay or a generation, roll calls also come every 60 ms for 300, so the holders' disks are less far behind.

**The control.** Without the setting but with a save every 3 s, the same 3,000 seeds halt 36 times for 30, and 9 of those are new. That goes the same way, but is less than the 45 with the setting.
The exact control would compare the two among seeds in which the job is doing the same, and was not run.

**The wrong guess** was that a repair which is put off for a save leaves a rank without a checkpoint. Two seeds had such a repair, and both had their checkpoints.

## What follows

Nothing was changed for this. With a first form of [the later changes](memory-under-losses.md), 49 of those seeds halt, of which 30 do so only with the setting. The new ones were not traced.

Paired seeds cannot show that the setting adds no halt, since the pairs soon differ in their timing. A million seeds should instead count halts by their cause: a missing checkpoint would be this design's, and a missing outcome is not.
The [open points](generations-in-memory.md#open) remain, so the setting stays off.
