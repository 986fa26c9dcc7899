# The main job at 16,000 ranks, with format 9

**The questions,** written before the run. Where does the time go at full size after the changes to [collectives and balancing](quiet-step.md), [replays](replay-waits.md) and [logs](log-on-disk.md),
and with the stricter [rule for moves](moves-in-batches.md#relief-does-not-last), which has never run on real machines? And does the new flow control, [at senders](flow-control.md) and [at agents](credit.md), keep the bytes right through losses at that size?
A step, a generation and a replay each wait for the slowest of all machines, so no smaller pool can say.

**The prediction,** made first: `holdfast plan --machines 1000 --cores 1 --ranks-a-core 16 --state 313M --halo-rate 9M --dear-network` gives 0.78, as before.

**Method.** It is that of [the last two runs](largest-run-format-8.md), with their seed and layout, since again only 500 machines were to be had: 16,000 ranks had 1,000 cores on 493 machines. Each job ran once, the unprotected one afterwards.
The build is 9043fc7a. It lacks the later fixes of flow control, and still flushes broadcasts and reckons an offloaded rank at the job's mean. The hosts took 2 to 3% of the machines' time, as in [the first such run](where-time-goes.md), and not 8% as in the second.

## The result

**The outputs are equal, and the events keep the promises.** No healthy machine was given up. A headline figure needs 25 losses.

| Job | Losses | Seconds | Over the limit | Computing, sending, on disk, stolen, waiting, % |
| --- | --- | --- | --- | --- |
| The limit: the ranks' own 173,900 s of processor time, over 1,000 cores | | 174 | 1 | |
| Unprotected and undisturbed, 300 steps | 0 | 633.6 | 3.6 | 27, 6, 0, 2, 65 |
| Default settings: **goodput 0.82** | 10 | 774.4 | **4.5** | 23, 13, 0, 3, 61 |

The second run had 5.3 and 0.80, but the first, on hosts as calm as these, had 4.1 and 0.81. **So no gain is shown at this size.** The aims of 2 and 0.90 are missed, and so is the first step of 4.

| Single requests, s | Typical | Slowest 1% | Worst |
| --- | --- | --- | --- |
| An unprotected step | 2.05 | 3.0 | 3.0 |
| A protected step | 1.88 | 16.7 | 17.5 |
| A loss's stall: detect, fence, restore, replay; without the first loss, which met the launch | 7.3: 0.4, 0.1, 1.6, 4.5 | too few | 15.9 |

| A machine's work in a quiet step, with its stolen time | The step, s | Half, 90%, 99%, the last, s | The last one's time, % |
| --- | --- | --- | --- |
| Unprotected | 2.09 | 0.70, 0.94, 1.22, 1.75 | 59, 19, 0, 6, 16 |
| Protected, and so balanced | 1.98 | 0.83, 0.98, 1.16, 1.27 | 40, 19, 0, 6, 36 |

The disks took 6,960 GB, which is **1.4 times** three copies of the images that were saved. That includes most of a sixth generation, which the job's end cut off.

## The phases

| Phase | At, s | Machines | Half, 90%, last, s | Their time up to 90%, % | The last one's, % | Longest step, s |
| --- | --- | --- | --- | --- | --- | --- |
| Launch | 0 | 492 | 1.1, 1.2, 2.5 | 2, 20, 0, 3, 75 | 14, 46, 1, 18, 22 | 7.4 |
| Moves of 32 ranks | 2 | 1 | 1.1, 1.1, 1.1 | 0, 36, 1, 7, 56 | 0, 36, 1, 7, 56 | 7.4 |
| Generation 1, of 16000 ranks | 30 | 497 | 12.1, 17.8, 59.7 | 12, 35, 1, 9, 43 | 23, 8, 1, 48, 20 | 7.0 |
| Moves of 635 ranks | 94 | 129 | 1.4, 6.8, 38.4 | 4, 15, 0, 2, 78 | 4, 10, 0, 0, 85 | 16.7 |
| Loss of 36 ranks | 229 | 18 | 14.8, 14.8, 14.8 | 19, 35, 1, 6, 40 | 16, 42, 0, 9, 31 | 17.5 |
| Generation 2, of 15807 ranks | 230 | 498 | 10.2, 16.3, 39.5 | 5, 37, 1, 7, 50 | 10, 14, 1, 40, 35 | 17.5 |
| Loss of 32 ranks | 244 | 16 | 7.9, 7.9, 7.9 | 29, 15, 0, 1, 55 | 32, 14, 0, 0, 53 | 17.5 |
| Loss of 42 ranks | 315 | 20 | 6.2, 6.2, 6.2 | 26, 14, 0, 2, 59 | 46, 27, 0, 8, 19 | 6.2 |
| Loss of 32 ranks | 330 | 16 | 4.4, 4.4, 4.4 | 26, 14, 0, 1, 58 | 23, 13, 0, 0, 64 | 5.4 |
| Generation 3, of 16000 ranks | 355 | 495 | 11.7, 15.3, 32.2 | 13, 41, 1, 8, 37 | 12, 16, 1, 39, 32 | 7.7 |
| Loss of 37 ranks | 390 | 19 | 3.4, 3.4, 3.4 | 20, 12, 0, 2, 65 | 20, 11, 0, 0, 69 | 4.9 |
| Loss of 32 ranks | 410 | 17 | 3.4, 3.4, 3.4 | 25, 15, 0, 2, 58 | 20, 12, 0, 1, 67 | 6.0 |
| Loss of 34 ranks | 436 | 18 | 15.9, 15.9, 15.9 | 6, 8, 4, 0, 81 | 7, 9, 0, 1, 82 | 14.3 |
| Loss of 29 ranks | 444 | 15 | 7.3, 7.3, 7.3 | 12, 10, 0, 0, 78 | 16, 9, 0, 1, 73 | 14.3 |
| Generation 4, of 16000 ranks | 466 | 493 | 8.7, 12.8, 40.0 | 10, 42, 1, 10, 37 | 17, 16, 49, 1, 17 | 12.1 |
| Loss of 37 ranks | 580 | 19 | 10.5, 10.5, 10.5 | 16, 34, 1, 7, 42 | 16, 39, 1, 7, 38 | 11.8 |
| Generation 5, of 16000 ranks | 581 | 494 | 14.0, 14.3, 27.4 | 7, 40, 1, 7, 44 | 18, 56, 0, 18, 7 | 11.8 |
| Moves of 707 ranks | 612 | 180 | 0.5, 1.7, 5.8 | 2, 25, 0, 3, 69 | 9, 21, 0, 1, 69 | 6.7 |

Generation 2 left out 193 ranks that a loss had struck. Most were saved alone in the next 67 s.

| Phase | Its cost by the job's account, s | Why the last ones were last |
| --- | --- | --- |
| Generations | 88 | A slower machine: in three of five the last one's host took 39 to 48% of its time, and one waited for its disk for half of it. The tail was 13 to 42 s. |
| Recoveries | 63 | Waiting for each other. The replays of 12.6 and 8.7 s shared the cores with a generation that their loss had set off. One restore took 10.5 s, for a cause that was not found. |
| Moves | 42 | Half of the first batch had arrived in 2 s. The last ranks came from four machines, at about one a second, and one of those had a link that had to be relayed. |

- **The stricter rule for moves holds:** 1,374 moves for 4,240, in two batches and the launch's loss. The first batch cost over 30 s, and took the steps from about 2.7 to 1.6 s for the next minute.
- **Replays** that met no generation took 1.4 to 5.0 s. The median stall is longer than the last run's 5.9 s all the same.

## What stands in the way

1. **Of twice the limit: the machines.** A step ends with the slowest of 493, and [which that is changes with every step](quiet-step.md#the-step-is-the-slowest-machines-computing). The balanced job's busiest machine works for 1.27 s on average, and the step takes 1.98.
   Even that 1.27 s is 2.2 times the limit. The machines also share cores with each other, so the limit counts more cores than there are.
2. **Of 0.90: generations.** That goodput allows 70 s, and they alone took 88. Each sends two copies through cores that the ranks need, and [no pacing hides that](idle-time.md). Only fewer bytes would help, or a commit that does not wait for the slowest machine.
3. **Of a stall of 2 s:** [the floor at this interval is over 3 s](replay-waits.md#what-stands-in-the-way-of-2-s).

The next things to try are a bound on what one slow machine gives in a batch, and no generation amid a replay where the network is dear.

## On one host

`bench/run goodput --machines 18 --spares 6 --steps 100 --timing-steps 4`, with `TMPDIR` in memory, ran on a quiet host of 32 EPYC cores with da218ec9 and c19dd664 in turn. Each run had two losses, no false alarm and the right output.
The unprotected times are scaled from four steps, so compare the seconds.

| Seed | da218ec9: seconds; goodput | c19dd664 |
| --- | --- | --- |
| 12022 | Not known: this first run, which must also find the right output, passed its limit of 240 s | 87.8; 0.86 |
| 12023 | 86.9; 0.76 | 78.0; 0.83 |
| 12016 | 91.4; 0.79 | 82.6; 0.90 |

**So [the 0.61 on one shared disk](format-8-under-losses.md#at-the-main-jobs-rate) shows no regression that lasts:** with disks in memory this build takes 0.90 of da218ec9's time in both pairs. The aim of 0.94 is missed.
The stalls are alike, at 1.3 to 4.4 s, and are about half of what is lost.
