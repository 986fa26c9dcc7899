# What idle time is good for

Uneven load and uneven machines leave most cores idle for a fifth to a half of the time. We had counted on that to hide
checkpoints. This says where it does, where it does not, and what else it was put to.

The real machines here are virtual, of one AMD core, and their network is a tunnel that runs on that core. Seven of them, under
`main` for two minutes, were idle for 3 to 21% of the time (the slowest) up to 37 to 59% (the fastest). Each wavered by 10 to 20
points from one ten seconds to the next, but the slow stayed slow.

## Transfers that cannot hide are hurried

**The problem.** On those machines a generation cost 10 to 17 s although its transfers ran in the idle class. Steps were slow
from the first second. The idle class does not reach the tunnel or the hypervisor, and a core is idle just when its ranks wait
for small messages, which then queue behind the images.

One generation each, in this order, on 6 machines at 1e3dc82 with the settings read from files:

| Transfers | Cost to the job, s | Saved after, s |
| --- | --- | --- |
| Polite for 14 s (twice) | 12.8, 12.0 | 17.9, 17.7 |
| Never polite | 11.0 | 12.5 |
| **Never polite, with a window of 4 MiB** | 9.6 | 10.1 |
| Polite, one at a time, with a window of 64 KiB | 15.7 | 45.9 |
| Never polite, but paced to 12 MB/s | about 18 | 47.9 |

I had expected a trickle to be cheapest. It is dearest: each wake-up of a virtual machine has its price, and any one machine's
delay is everybody's. On one host the opposite holds, and [patience gains a second](goodput.md#idle-time-is-not-free).

So neither is the rule. Each machine compares the job's pace during a generation with its usual one (`protocol/src/cost.rs`). If it
fell below 55%, the next generation is *hasty* (e85460e): no idle class, and no cap on the window. A hasty one that costs
little ends the haste. With that, on the same machines:

| Generations, in order | Cost, s | Saved after, s |
| --- | --- | --- |
| Always polite (an earlier run, before TLS records were sealed in place) | 9.6, 12.3, 11.1, 8.7, 10.4, 10.8 | 15.9 to 17.7 |
| The first polite, the rest hasty | 11.2; 9.7, 9.6, 8.9, 8.9, 9.2, 8.3 | 17.5; 9.8 to 10.4 |

**A hasty generation is kept out of a replay** (f3f3728). In one that a loss had brought forward, on 18 machines, the replay ran at 8
times real speed for 13, and the guests' hosts still stopped the job for 5 s afterwards: 19 s in all, against about 17 s
for the two apart.

## Haste against patience, where steps wait for the network

The machines above had little idle time. At [16,000 ranks](largest-run-format-8.md) the median one waits for 60% of a step, and a generation still costs 11 s. Does haste pay there?

`bench/run goodput --imitate --machines 3 --delay-ms D` ran `main` with a generation every 50 s and no losses, on four cores of a loaded host. The settings were read from files, and changed between
generations. The cost is the steps' time over that of the quiet ones around them. There was one run for each delay, and their outputs were not compared.

| Transfers | 10 ms, a quarter idle: cost; saved after, s | 25 ms, two fifths idle | Longest step, s |
| --- | --- | --- | --- |
| In haste; the first is on fresh pages | 19.2, 16.8; 22, 21 | 17.4, 16.6; 24, 22 | 8.5 |
| Polite for 9 s, as a first generation is | 17.9; 25 | | 8.7 |
| **Polite to the end** | 12.0; 30 | 9.9, 9.2; 30, 27 | 3.3 |
| That, with a pause of 50 ms after each step | 10.9, 14.3; 38, 40 | | 2.3 |

So on the imitation patience saves a third or more, and pauses add nothing. A commit that is 8 s later adds about 1.3 s to an interval's two replays. A job that has once been hurried stays so, since haste itself halves its pace.
**The rule is unchanged,** because real machines once said the opposite, and the imitation has no hypervisor to wake. They have to decide.

Hashing a wholly rewritten image's pages took under a tenth of the polite threads' time on one host, which is a thousandth of the run. It stays.

## Guests go to the idlest machines

The slowest of its 16 hosts sets the pace of a replay, and of the job until the guests have left. They used to be chosen by
id. Each machine now measures how idle its cores are between generations, the roll call gathers the idlest 64, and the `Commit`
decree carries them to the fold (2edd99b). That needs no further message or decree.

64 real machines, the same five losses, one run each:

| Hosts | Steps replayed | Seconds a replayed step | A quiet step, s | Replay over real speed |
| --- | --- | --- | --- | --- |
| **The idlest** | about 97 | 0.143 | 1.9 | 13.3 |
| Any (the same build, with idle time read as 0) | about 154 | 0.158 | 1.7 | 10.9 |

The runs took 412.7 and 382.6 s: the first had slower machines, and a generation on memory that was touched for the first time.
So **the gain is in the replay's speed alone, and within what these machines drift.** Steps were counted by hand from the output's times.

## Fewer hops in a replay

A replayed step there takes 140 ms, of which 45 to 60 are computation. It had 22 exchanges and 3 allreduces, and each allreduce
climbed and descended four levels among the 16 spread ranks: 46 hops. Short allreduces and barriers now merge 16 blocks at once, with the
same brackets and so the same bits (230dc73, `mpi/src/collective/tiers.rs`): 28 hops. No run isolates this change. With it, replays on one
host ran at 17 to 20 times real speed, where 14 to 16 had been seen.

## Not built: balancing the load

Ranks can move, so a protected job could even out its load, which an unprotected one cannot. I expected a fifth from that.
But spares must stay spares and slots are a limit, so ranks could only be swapped; and a rank that is all land still costs
0.58 of one that is all sea. From the land mask, the busiest of 24 machines is then 4% above the mean, and the busiest of 256, 7%.
Meanwhile a core's own speed wavered by half within seconds on a shared host. Swaps would chase noise for 3%, and scatter the copysets.

That was right of one host, and wrong of real machines, where [lending ranks to spares](relief.md) pays.

## What is left for a dear network

At 64 machines a generation stops the job for 11 to 13 s, which is the slowest machine's time for 656 MB each way. Both of these
are arithmetic only:

- *A generation in each stall, with the guests' hosts excused from it,* would cost nothing while the stall lasts: 2.5 points at
  64 machines, and 4.5 from 256 on. The commit, the check for old disks and archives all assume that a generation has every rank.
- *A copy of the small messages among a machine's ranks* on a holder would leave a replay 4 hops a step: 4 points.

Together they would give about 0.85. Nothing that we know of gives 0.90 while two whole copies cross such a network.
