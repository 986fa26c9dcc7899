# The 40 TB case on one host

**The problem.** The profile `heavy` has large ranks, but a free network, one disk for all, and losses as far apart as for ranks nine times its size. So it cannot show
that [the disk is the wall](goodput-at-full-size.md), nor what [generations in memory](generations-in-memory.md) gain.

**The rule** (`bench/src/large.rs`). State and time are divided by seven, and each core keeps its rates. Detection and roll calls do not shrink, so they weigh seven times too much,
and a replay has all of the host's memory bandwidth.

| Part | Chosen | Not chosen |
| --- | --- | --- |
| Links | The kernel's token bucket, at both ends of each cable | The [imitation's](imitation.md) forwarder copies each packet twice on the machine's own core, which at 780 MB/s would take much of it. |
| Disks | Folders on the real disk, and a library that paces long requests by all that the process has read and written | Disks in memory would need 65 GB more, and cost copies and first touches where a real disk costs none. Limits by control group would change the host's settings. The imitation's library lets writes run 2 s ahead, and has each sync wait for them, which is not how direct writes behave. |
| Syncs | 0.65 ms, or 9.6 ms beside long requests, as measured on one disk | A real sync waits for the writes of thirteen machines. `--real-syncs` has those. |
| Coordinators | Five machines without slots | Sparing five of the nine working machines would leave all losses to two triples. |
| Victims | A machine with ranks, from the triple that was struck longest ago | Of all machines alike, three losses in ten would take a spare, and a third of the rest the triple of the last loss. Among 2,000 neither happens. |
| Bursts | A triple is spared for 10 s, as in the simulator, and a loss waits for one that is open | At first only the order was kept, and the triples were unknown until the first save. Four losses within 2 s then took a rank's machine and its keeper, and the job replayed from its start for a minute. |

A form for four cores was run first, to see that it works.
It says nothing of lost coordinators, or of a second loss in a triple that is still being repaired. Other tests have those.

## The first runs at full size

The build was e242735d, on a quiet host with 32 EPYC cores and 74 GB of free disk, whose rate was not measured. Each row is one run, and the job takes 89 s undisturbed.

    bench/run goodput --profile large --spares 6 --steps 120 --seed 1 --losses-for 150

That seed makes 21 losses in the 150 s, where 15 are expected, and they begin with the job. Afterwards the job ends undisturbed.

| | `holdfast plan` | Result |
| --- | --- | --- |
| Default settings | 0.34 | **No figure.** The job printed nothing for 150 s, most of it after the last loss, so the benchmark gave up. Whether it was slow, short of disk or hung is not known. |
| `--checkpoint-in-memory` | 0.51 | **0.09** while the losses lasted, and 327 s in all. The bytes were right, and there was no false alarm. |
| The same with `--notice 17` | | 419 s in all. The time allowed ran out before the output was compared. |

An earlier pair with 150 steps, of bec5d5b1, agrees: 380 s in memory on a host that was busy at first, and no end within about 350 s by default.

**Where the time goes,** in memory: a loss's median stall is 34 s, of which detection takes 0.35, the restore 0.68 and **the replay 30**. The worst is 92 s. Only two saves committed, and a machine's memory and disk both grew to the end.
So restores are no longer the wall. A replay of 30 s means that ranks did not have a recent checkpoint, where the design counts on one that is seconds old.
The likely cause is a loop: a loss every 7 s breaks generations off, which lengthens replays, during which more losses come. That is a guess, since the runs' events were not kept.

**What stands in the way.** The simulator's 0.74 has not carried over to real processes, and `plan` is six times too hopeful. Next, keep the events, and see when each rank's copy in memory was last renewed.
Then begin the losses after the first generation, to tell a job that cannot start from one that cannot keep up. The default job's silence needs a script of its own.
