# 16,000 ranks on 1,000 machines

This note is of commit 5ccab066, [whose changes are not in the tree](unlanded-after-36260a08.md).

## The rehearsal

**The question.** Above 256 machines, this network delays a packet to a peer that has been silent for half a minute, sometimes by seconds. Do the launch, the failure detector and recovery
bear that, and do the scripts work? Neither one host nor a smaller pool has the delay, so 260 machines and a launcher are about the least that can say.

At 3b9902a5, 4,096 ranks started in 1.3 s and ran 70 steps in 187 s, through two losses. A quiet step took 1.8 to 2.1 s, and no machine was falsely declared lost.
The five machines that all others name in `--join` were saturated before `init`. The losses were detected in 0.5 and 4.4 s, and a spare's arriving logs ordered a needless generation.

## The run

**The question.** Does the main job end with the right bytes on 1,000 machines, and with what goodput? A step and a generation each wait for the slowest machine, and no smaller pool shows that extreme.

**The prediction,** written first: `holdfast plan --machines 1000 --ranks-a-core 16 --state 313M --halo-rate 9M --dear-network` gives **0.78** at d952bd37, with 11.5 s for a generation and 8.6 s for a loss.
From the rehearsal's events it gives 0.85, with an implausible 0.7 s for a generation.

**Method.** At most 1,000 machines were to be had: 988 of one core, 11 of two, and a launcher of four. So 16,000 ranks have 1,000 cores, and 10 cores are spare. Settings are the defaults, but for `--any-processor`.
A lost machine comes back empty after 180 s. The seed, 882351, is the first after a random number that has 12 losses in 840 s. The job has 300 steps, and one unprotected run of them follows it.
Founding the pool failed at the first try, since `init` ran before any agent. So the job began 125 s into the seed's losses.

**The job ended with code 0 after 915.8 s, through 15 losses and 251 restores.** Thirteen were the seed's. One machine vanished by itself, and a spare was falsely declared lost as 16 ranks moved in:
one false alarm in 254 machine-hours, where the aim is one in 1,000.

**There is no unprotected run of all 300 steps, and so no true goodput.** Two were begun, and each died after four minutes when another machine vanished by itself. Whether the provider took those back, or they ran out of memory, is not known.
Their output equals the protected run's, but ends before the first loss, at step 108. So **nothing has checked the later bytes but the replays' own checksums.**

| Seconds | Steps done | Until step 75 | A step from step 60 on: median; mean |
| --- | --- | --- | --- |
| Protected, under losses | 300 | 229.2 | 2.45; 3.01 |
| Unprotected | 75 | 249.2 | 2.83; 2.96 |
| Unprotected, again | 84 | 226.8 | 2.90; 2.92 |

Steps from 60 on have three cycles each. At 2.92 s for the rest, the faster unprotected run would have taken 883 s, **which suggests 0.96.** That rests on 24 steps, and balancing makes it:
among 1,000 uneven machines an unprotected step waits for the slowest. The job's own account gives 0.94, and 0.80 without the 159 s that it credits to balancing. `plan` knows no balancing, so its 0.78 is near that.
The job also ran at 1.3 reductions and 3.4 MB a second, under the profile's 2 and 5, which flatters any ratio.

- The account: replay 53 s, moves 51, checkpoints 43, restores 27, logging 21, detection 13 and pauses 7. There were five generations, and 2.75 TB were logged.
- From a verdict until the ranks had caught up took 2 to 7 s, but 23 and 25 s in the two recoveries that carried a generation. The first generation, by itself, cost about 15 s.
- All ranks had started after 6 s, but the first step took 27 s, against under 4 s unprotected. The cause is not known; the first balancing fell into it.
