# The main job at 16,000 ranks, with format 8

**The questions.** [The last run of this size](where-time-goes.md) lost 141 s to generations, moves and recoveries in about equal parts.
Batched moves, heartbeats and smaller writes came after it, and one host has shown no gain from the first. Do they gain, or lose, where a phase waits for the slowest of hundreds of machines?
And do [generations in memory](generations-in-memory.md) help the main job, whose state is small? Both answers depend on a link and a disk for each machine, which one host lacks.

**The prediction,** written first: `holdfast plan --machines 1000 --cores 1 --ranks-a-core 16 --state 313M --halo-rate 9M --dear-network` gives 0.78, with 11.5 s for a generation and 8.6 s for a loss. For 500 machines of two cores it gives the same.

**Method.** It is that of [the last run](where-time-goes.md), with the same seed and the same layout, since again only 500 machines were to be had: 16,000 ranks had 1,000 cores on 493 machines. The build is dcca5e22.
Three jobs ran in turn on one pool, once each. The hosts took 7 to 9% of the machines' time, where they had taken 2 to 3%, so seconds cannot be compared with that run's.

## The result

**All outputs are equal, and the default job's events keep the promises.** No healthy machine was given up. A headline figure needs 25 losses.

| Job | Steps | Losses | Seconds | Over the limit | Computing, sending, on disk, stolen, waiting, % |
| --- | --- | --- | --- | --- | --- |
| The limit: the ranks' own 185,600 s of processor time, over 1,000 cores | 300 | | 186 | 1 | |
| Unprotected and undisturbed | 300 | 0 | 791.3 | 4.3 | 23, 7, 0, 7, 64 |
| Default settings: **goodput 0.80** | 300 | 13 | 991.4 | 5.3 | 18, 12, 0, 8, 61 |
| `--checkpoint-in-memory --no-balancing`: 0.78, against 516 s for the first 200 unprotected steps | 200 | 4 | 662.3 | 5.3 | 19, 11, 0, 9, 61 |

| Single requests, s | Typical | Slowest 1% | Worst |
| --- | --- | --- | --- |
| An unprotected step | 2.60 | 3.9 | 4.8 |
| A default job's step | 2.56 | 17.4 | 29.7 |
| A loss's stall: detect, fence, restore, replay | 5.9: 0.4, 0.1, 1.4, 4.2 | too few | 15.7 |

| A machine's work in a quiet step, with its stolen time | Half, 90%, 99%, the last, s | The last one's time, % |
| --- | --- | --- |
| Unprotected | 0.93, 1.26, 1.64, 1.93 | 34, 6, 0, 33, 27 |
| Default, and so balanced | 1.01, 1.14, 1.37, 1.44 | 19, 13, 0, 25, 43 |
| In memory, and not balanced | 1.03, 1.39, 1.82, 1.99 | 32, 9, 0, 29, 30 |

## The default job's phases

| Phase | At, s | Machines | Half, 90%, last, s | Their time up to 90%, % | The last one's, % | Longest step, s |
| --- | --- | --- | --- | --- | --- | --- |
| Launch | 0 | 492 | 1.0, 1.1, 1.6 | 3, 23, 0, 7, 67 | 9, 22, 0, 35, 33 | 3.9 |
| Moves of 32 ranks | 4 | 1 | 8.1, 8.1, 8.1 | 19, 38, 0, 24, 19 | 19, 38, 0, 24, 19 | 9.2 |
| Generation 1, of 16000 ranks | 30 | 496 | 11.8, 17.8, 31.7 | 17, 32, 1, 10, 39 | 28, 27, 1, 40, 5 | 5.0 |
| Moves of 944 ranks | 66 | 136 | 1.4, 4.8, 8.5 | 3, 23, 0, 8, 66 | 3, 20, 0, 0, 76 | 19.1 |
| Moves of 1 ranks | 83 | 1 | 0.0, 0.0, 0.0 | 3, 41, 1, 1, 53 | 3, 41, 1, 1, 53 | 19.1 |
| Moves of 367 ranks | 105 | 105 | 1.2, 3.6, 11.5 | 3, 20, 0, 4, 73 | 6, 16, 0, 2, 76 | 8.4 |
| Moves of 243 ranks | 145 | 81 | 1.1, 3.1, 6.2 | 14, 21, 0, 2, 62 | 9, 23, 0, 0, 68 | 4.5 |
| Loss of 37 ranks | 228 | 19 | 13.6, 13.6, 13.6 | 21, 17, 0, 11, 50 | 24, 19, 0, 29, 28 | 29.7 |
| Moves of 172 ranks | 231 | 69 | 1.9, 3.6, 6.6 | 3, 22, 0, 14, 60 | 20, 31, 0, 36, 12 | 29.7 |
| Generation 2, of 16000 ranks | 242 | 498 | 18.3, 18.6, 21.1 | 5, 30, 1, 12, 52 | 8, 40, 1, 13, 39 | 29.7 |
| Loss of 35 ranks | 244 | 18 | 14.6, 14.6, 14.6 | 17, 34, 1, 11, 38 | 15, 30, 1, 4, 50 | 29.7 |
| Moves of 293 ranks | 266 | 96 | 1.0, 2.4, 6.6 | 20, 20, 0, 6, 55 | 11, 58, 0, 14, 16 | 8.3 |
| Moves of 165 ranks | 305 | 68 | 0.6, 1.8, 4.8 | 18, 19, 0, 5, 58 | 11, 21, 0, 1, 67 | 6.9 |
| Loss of 37 ranks | 315 | 19 | 4.0, 4.0, 4.0 | 24, 15, 0, 2, 59 | 26, 18, 0, 1, 55 | 4.8 |
| Loss of 28 ranks | 330 | 15 | 5.9, 6.0, 6.0 | 14, 30, 1, 10, 45 | 9, 25, 1, 2, 64 | 7.7 |
| Generation 3, of 16000 ranks | 332 | 495 | 15.0, 18.6, 27.7 | 14, 31, 1, 14, 40 | 14, 30, 37, 5, 14 | 7.7 |
| Loss of 27 ranks | 390 | 14 | 3.9, 3.9, 3.9 | 16, 13, 0, 7, 63 | 16, 12, 0, 13, 59 | 5.7 |
| Loss of 38 ranks | 410 | 19 | 4.5, 4.5, 4.5 | 15, 12, 0, 4, 68 | 15, 13, 0, 5, 67 | 6.3 |
| Loss of 27 ranks | 436 | 14 | 4.8, 4.8, 4.9 | 29, 15, 0, 2, 55 | 32, 14, 0, 1, 53 | 6.1 |
| Loss of 31 ranks | 444 | 16 | 6.0, 6.0, 6.0 | 25, 13, 0, 6, 55 | 22, 12, 0, 1, 65 | 6.7 |
| Generation 4, of 16000 ranks | 456 | 493 | 8.4, 11.9, 20.1 | 11, 41, 1, 16, 31 | 18, 28, 4, 29, 21 | 11.1 |
| Moves of 689 ranks | 522 | 171 | 1.1, 3.0, 8.0 | 3, 24, 0, 7, 66 | 5, 23, 0, 1, 71 | 9.8 |
| Loss of 35 ranks | 579 | 19 | 15.7, 15.7, 15.7 | 9, 12, 0, 3, 76 | 10, 15, 0, 3, 73 | 17.4 |
| Moves of 196 ranks | 585 | 84 | 0.8, 1.8, 5.8 | 3, 21, 0, 4, 72 | 12, 46, 0, 7, 35 | 17.4 |
| Generation 5, of 16000 ranks | 606 | 495 | 9.8, 12.6, 24.5 | 12, 42, 1, 18, 27 | 16, 17, 1, 60, 5 | 8.0 |
| Moves of 218 ranks | 633 | 85 | 0.5, 1.3, 4.9 | 3, 18, 0, 5, 74 | 8, 68, 0, 15, 9 | 6.9 |
| Moves of 215 ranks | 682 | 107 | 0.8, 1.6, 2.6 | 13, 22, 0, 3, 62 | 7, 31, 1, 4, 58 | 4.5 |
| Generation 6, of 16000 ranks | 757 | 493 | 8.8, 13.1, 23.9 | 11, 39, 1, 14, 35 | 16, 29, 1, 10, 44 | 5.6 |
| Moves of 394 ranks | 781 | 149 | 3.6, 4.4, 5.9 | 10, 16, 0, 11, 63 | 16, 20, 0, 41, 23 | 4.9 |
| Moves of 163 ranks | 825 | 75 | 0.5, 1.6, 3.0 | 3, 20, 0, 11, 66 | 12, 33, 1, 3, 52 | 5.8 |
| Moves of 138 ranks | 866 | 62 | 0.6, 1.9, 8.0 | 17, 20, 0, 4, 59 | 17, 25, 0, 4, 54 | 9.8 |
| Loss of 22 ranks | 871 | 10 | 5.9, 5.9, 5.9 | 24, 14, 0, 11, 52 | 23, 8, 0, 27, 41 | 9.8 |
| Moves of 10 ranks | 880 | 1 | 0.2, 0.2, 0.2 | 28, 48, 2, 11, 10 | 28, 48, 2, 11, 10 | 2.1 |
| Loss of 35 ranks | 883 | 18 | 9.0, 9.0, 9.0 | 15, 12, 0, 10, 63 | 26, 15, 0, 37, 22 | 10.4 |
| Generation 7, of 16000 ranks | 907 | 497 | 8.3, 10.5, 32.3 | 10, 46, 1, 15, 27 | 12, 10, 1, 72, 5 | 9.0 |
| Loss of 38 ranks | 970 | 19 | 4.3, 4.3, 4.3 | 14, 13, 0, 6, 67 | 18, 14, 0, 31, 37 | 6.3 |

## The answers

| Phase | Its cost, s | Why the last ones were last |
| --- | --- | --- |
| Recoveries | 84 | The lost ranks replay in step, and wait for each other's messages. Two losses took 4 s to detect, which is the grace that a strained machine gets. |
| Generations | 75 | A slower machine: in four of seven, the last one's host took 29 to 72% of its time. One waited for its disk, and one for a fault. |
| Moves | 66 | Waiting, for 55 to 75% of the time. One image trickled for 13 s. |

- **Batches gained nothing.** A move became three times cheaper, and so the rule made over three times as many: 4,240 for 1,276, in the same 66 s. Most [did not repay themselves](moves-in-batches.md#relief-does-not-last).
  The rule is stricter since, which only a model and the simulator have tried.
- **Generations in memory do not help this job.** Its images are small, so the disk was never the wall. Stalls were 2.3 to 11.6 s, and the job saved three times in 11 minutes.
  Its quiet steps took 2.83 s for the unprotected 2.62, with more stolen time. It also said 16 times that a link had to be relayed, mostly amid generations, which the default job never did.
  That job changed two things at once, and met few losses, all in its last third. So it shows the right bytes at this size, and little else.
- **The account is still wrong about balancing.** It credits that with 75 s, where the quiet steps show 20 to 35. It even credited 21 s to the job that had `--no-balancing`; why is not known.

## What stands in the way of 0.90

That allows 88 s, and the three phases took 225. No single cure is enough.

1. **Moves** could fall to about 35 s by the stricter rule, if the model is right.
2. **A generation** ends with its slowest machine, and takes 30 to 46% of all cores for sending. Hiding the tail needs generations that do not wait for every rank.
3. **A replay** of 2 to 11 s is bound by the round trips among its hosts, as before.
