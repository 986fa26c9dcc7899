# Where the main job's time goes at 16,000 ranks

**The question.** What holds the job back at full size: busy machines, a long tail, or waiting? A step, a generation and a recovery each wait for the slowest machine, which no small pool shows.
And are the bytes right to the end, which [the last run of this size](largest-run.md) could not say?

**The prediction,** written first: `holdfast plan --machines 500 --cores 2 --ranks-a-core 16 --state 626M --halo-rate 18M --dear-network` gives 0.78, with 11.5 s for a generation and 8.6 s for a loss.

**Method.** Only 500 machines were to be had, and not 1,000. So 16,000 ranks of `ocean --profile main` had 1,000 cores on 493 virtual machines, 486 of two cores and 7 of four. Six more were spares, and one had the launcher.
Their network runs on their own cores, with a round trip of about 2 ms. The build is 70a007a3, with default settings but for `--any-processor` and debug logs. Each job ran once, for 300 steps, the unprotected one afterwards.
Seed 635210 is the first after a random number with 10 or 11 losses in 700 s and 12 to 14 in 900 s. `bench/real-pool` made the losses, `bench/sample.py` measured each machine once a second, and `bench/phases.py` made the tables.

## The result

**The outputs are equal, all 301 lines, and the events keep the promises.** There were 10 losses and no false alarm. A headline figure needs 25 losses.

| | Seconds | Over the limit | Computing, sending, on disk, stolen, waiting, % |
| --- | --- | --- | --- |
| The limit | 182 | 1 | |
| Unprotected and undisturbed | 600.0 | 3.3 | 31, 7, 0, 2, 61 |
| Protected, through the losses: **goodput 0.81** | 740.8 | 4.1 | 26, 12, 0, 3, 59 |

**The limit** is the ranks' own processor time in the unprotected run, 182,000 s, spread evenly over the 1,000 cores. It allows nothing for messages, checkpoints or losses.
*Sending* is all work of the agents, the kernel and the network's tunnels. *Stolen* is time for which a machine's host ran something else.

| Single requests, s | Typical | Slowest 1% | Worst |
| --- | --- | --- | --- |
| An unprotected step | 1.91 | 2.9 | 3.8 |
| A protected step | 1.87 | 15.7 | 17.5 |
| A loss's stall: detect, fence, restore, replay | 6.5: 0.4, 0.1, 1.4, 4.7 | too few | 14.9 |

## The steps: machines wait for one that is slower

A machine has finished its part of a step when it has had this much time, working or stolen. These are means over the quiet steps.

| | A quiet step, s | Half of the machines, 90%, 99%, the last, s | The last one's time, % |
| --- | --- | --- | --- |
| Unprotected | 1.99 | 0.78, 0.89, 1.06, 1.36 | 41, 5, 0, 23, 32 |
| Protected, and so balanced | 1.73 | 0.82, 0.89, 0.95, 1.19 | 24, 11, 0, 33, 31 |

- **The long tail is over half of a step, and its cause is a slower machine.** In any 4 s the busiest machine of the unprotected job was busy for 88% of the time at the median, and its host took 38 of those points.
  Twenty machines took turns at that, and one had half of the turns. In the balanced job it was 84% and 33 points, and 17 machines shared 34 turns. So a mean over the run understates the tail, and balancing is always behind.
- **What the others wait for.** In six samples of `holdfast where`, in another unprotected job, 53% of the ranks were in the halo exchange of the fields, 39% in `MPI_Allreduce` and 7% in the solver's halos.
  A rank that waits for its core counts as in its last call.
- Protection adds 0.04 s of work to the median machine's step.

## The phases

In a generation, a machine has finished when it has stored the last image that it holds. In a recovery, it has when the ranks that it took have caught up. Moves count from the first rank's arrival.
Shares are as above. Losses broke generation 3 off, and generation 4 counts from the oldest snapshot that it reused.

| Phase | At, s | Machines | Half, 90%, last, s | Their time up to 90%, % | The last one's, % | Longest step, s |
| --- | --- | --- | --- | --- | --- | --- |
| Launch | 0 | 492 | 0.9, 1.1, 1.9 | 2, 23, 2, 2, 71 | 11, 20, 2, 38, 29 | 4.6 |
| Moves of 32 ranks | 3 | 1 | 6.8, 6.8, 6.8 | 20, 50, 0, 2, 27 | 20, 50, 0, 2, 27 | 6.5 |
| Generation 1, of 16000 ranks | 30 | 496 | 12.4, 15.2, 32.7 | 17, 40, 1, 8, 33 | 28, 18, 0, 51, 3 | 5.5 |
| Moves of 379 ranks | 65 | 70 | 4.2, 8.9, 17.9 | 12, 16, 0, 2, 70 | 4, 33, 0, 2, 61 | 7.5 |
| Moves of 75 ranks | 106 | 22 | 4.0, 6.8, 7.7 | 18, 15, 0, 1, 65 | 20, 18, 0, 1, 61 | 4.6 |
| Moves of 63 ranks | 147 | 31 | 2.5, 5.9, 6.7 | 19, 15, 0, 2, 64 | 19, 20, 0, 1, 60 | 4.2 |
| Loss of 32 ranks | 228 | 16 | 9.8, 9.8, 9.8 | 36, 14, 0, 1, 48 | 43, 12, 0, 1, 44 | 12.7 |
| Generation 2, of 16000 ranks | 238 | 498 | 23.6, 23.8, 25.7 | 7, 27, 1, 7, 58 | 0, 20, 1, 2, 77 | 17.5 |
| Loss of 32 ranks | 243 | 16 | 14.4, 14.4, 14.4 | 23, 28, 1, 4, 44 | 27, 32, 1, 7, 34 | 17.5 |
| Moves of 163 ranks | 265 | 42 | 21.3, 22.2, 22.4 | 20, 10, 0, 1, 69 | 21, 11, 0, 1, 67 | 4.4 |
| Loss of 32 ranks | 315 | 15 | 4.6, 4.6, 4.6 | 31, 14, 0, 2, 53 | 34, 14, 0, 21, 31 | 5.2 |
| Moves of 129 ranks | 326 | 25 | 36.8, 39.7, 40.4 | 16, 11, 0, 4, 69 | 17, 9, 0, 0, 74 | 7.4 |
| Loss of 29 ranks | 330 | 14 | 5.2, 5.2, 5.2 | 23, 15, 0, 1, 61 | 24, 14, 0, 2, 60 | 7.3 |
| Loss of 32 ranks | 390 | 15 | 14.9, 14.9, 14.9 | 20, 43, 1, 7, 29 | 21, 43, 1, 9, 26 | 15.7 |
| Generation 3, of 15782 ranks | 391 | 495 | 9.5, 20.4, 23.2 | 8, 33, 1, 6, 52 | 5, 30, 1, 35, 29 | 16.3 |
| Generation 4, of 16000 ranks | 391 | 496 | 91.6, 93.8, 107.0 | 13, 19, 0, 4, 64 | 20, 18, 0, 19, 43 | 16.3 |
| Moves of 185 ranks | 398 | 17 | 50.0, 62.0, 72.6 | 9, 16, 0, 11, 64 | 11, 23, 0, 3, 63 | 16.3 |
| Loss of 32 ranks | 410 | 16 | 7.4, 7.5, 7.5 | 28, 15, 0, 2, 55 | 27, 15, 0, 1, 57 | 16.3 |
| Loss of 32 ranks | 436 | 15 | 2.4, 2.4, 2.5 | 11, 14, 0, 1, 74 | 10, 14, 0, 0, 75 | 5.0 |
| Loss of 32 ranks | 444 | 17 | 2.9, 2.9, 2.9 | 25, 14, 0, 2, 59 | 25, 14, 0, 0, 61 | 10.7 |
| Moves of 64 ranks | 501 | 32 | 1.3, 2.5, 3.4 | 16, 14, 0, 3, 67 | 20, 20, 0, 14, 45 | 4.4 |
| Moves of 35 ranks | 541 | 13 | 0.2, 4.0, 12.3 | 20, 12, 0, 1, 67 | 6, 30, 0, 4, 60 | 4.8 |
| Loss of 29 ranks | 579 | 14 | 6.5, 6.5, 6.5 | 32, 13, 0, 3, 52 | 34, 10, 0, 1, 55 | 7.1 |
| Moves of 3 ranks | 584 | 1 | 0.4, 0.4, 0.4 | 7, 64, 2, 10, 16 | 7, 64, 2, 10, 16 | 7.1 |
| Moves of 29 ranks | 593 | 1 | 13.5, 13.5, 13.5 | 23, 52, 1, 11, 13 | 23, 52, 1, 11, 13 | 4.4 |
| Generation 5, of 16000 ranks | 611 | 494 | 9.1, 10.3, 15.7 | 15, 52, 1, 13, 19 | 7, 22, 1, 61, 9 | 7.8 |
| Moves of 33 ranks | 629 | 9 | 0.2, 10.2, 10.2 | 15, 13, 0, 7, 65 | 8, 36, 0, 46, 10 | 4.3 |
| Moves of 42 ranks | 671 | 20 | 0.4, 2.1, 5.5 | 9, 14, 0, 2, 75 | 11, 26, 0, 3, 60 | 3.3 |
| Moves of 44 ranks | 711 | 23 | 0.3, 3.1, 4.8 | 24, 15, 0, 2, 59 | 17, 21, 0, 1, 61 | 2.9 |

**Why the last ones were last.**

| Phase | Its cost, by the job's account | Up to 90% | The tail |
| --- | --- | --- | --- |
| Generations | 80 s | Busy: sending takes 40 to 52% of all cores. A machine sends 1.3 GB, and writes 2 GB. | 5 to 17 s in the two that met no loss. The last machine's host took 51 and 61% of its time. The other three waited for a fault. |
| Moves | 67 s | Waiting, for 60 to 75% of the time. There were 1,276 moves in 13 phases, where 314 ranks had been lost. | A spare takes all of a machine's ranks through one link; and the same slow machines. |
| Recoveries | 66 s | Waiting, for 45 to 75% of the time, even on the machines that replay. | None: the lost ranks replay in step. One loss took 3.9 s to detect, amid a generation. |

**The account is wrong about balancing.** It credits that with 401 s. The quiet steps show about 80 s. With that, its items would come to 144 s, where 141 were lost.

## What stands in the way

1. **A step waits for whichever machine its host slows at that moment,** which changes within seconds. Moving ranks cannot follow that. Without that tail a step would take about 0.9 s, and the job 1.5 times the limit.
   Only work that is done twice, or a solver that does not synchronise, could hide it. It costs an unprotected job as much, so it does not show in the goodput.
2. **Moves** should be fewer, and share the stalls that there are anyway.
3. **A generation** sends every image twice, through cores that the ranks need. [One copy in memory](generations-in-memory.md) would halve that, and shorten replays.
4. **A replay** is bound by the latency among the machines that host it, and not by their cores.
