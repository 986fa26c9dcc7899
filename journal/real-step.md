# Where a step goes on real machines

**The question.** On 135 real machines a protected step of a multigrid solver took 15 to 18 s, and an unprotected one 11.4 s. [The imitation](imitation.md) gives 12.0 and 11.2.
Is the rest the busiest machine, the slowest syncs, or checkpoints? One host cannot say, since the answer is the extreme of over 128 machines.

**Method.** 135 one-core virtual machines and 6 spares, at 899256c1, with `--any-processor` and no loss; one run each. Their network runs on their own cores, and their speeds differ up to twofold.
Each machine noted its processor times, its packets and the time of one `fdatasync` every 2 s.

| Seconds a step | `cartesian`, unprotected | Protected, quiet | `main`, unprotected | Protected, quiet |
| --- | --- | --- | --- | --- |
| The step | 10.4 | 12.3 | 1.83 | 2.50 |
| Ranks: the mean machine; the five busiest | 2.5; 3.6 | 2.3; 2.7 | 0.58; 0.95 | 0.63; 1.09 |
| The network's own processes, and stolen time | 2.5; 3.8 | 3.3; 4.8 | 0.23; 0.39 | 0.40; 0.64 |
| Idle | 4.6; 1.8 | 4.8; 2.4 | 0.97; 0.39 | 1.29; 0.43 |
| Packets sent | 12,800 | 16,400 | 1,060 | 1,700 |

- **The busiest machines set the unprotected step.** They idle for a fifth of it, where the mean machine idles for half. Of their work in `cartesian`, over half is messages.
- **Syncs are many, not slow:** 1.3 ms at the median and 36 ms at the worst.
- **The rest was checkpoints.** One generation took 21 s out of either program, and the moves of the balancing that follows it 8 to 9 s. Steps around them took 15 to 38 s.
  During a generation the mean machine idles for 40% of the time, and during the moves for 74%. The first is [a wait for the slowest machine](bulk-transfer.md#the-slowest-machine-sends-each-image-once),
  and the second [for ranks that take turns at a spare](moves.md#balancing-on-real-machines).
- In a profile of one machine, first touches of memory took 5% of the core, which is more than the solver's sweep. Of 22 links, 21 had gone back to BBR.

The agent's own time in protected runs is missing: the sampler counted its short-lived threads wrongly.

## With late waits, held messages and Reno

**The question.** The imitation understates what protection costs, so only real machines can say whether these three bring a quiet step to 1.03 times the unprotected one, and what a generation then costs.

At ac163cde, on other machines than the above, one short run each, with the three changes together:

| Seconds | Unprotected | Protected, quiet |
| --- | --- | --- |
| A step of `cartesian` | 9.5, with 9,000 packets | 9.9, 10.9 and 8.7 |
| A step of `main` | Not known: that run lost a machine | About 2.1 |

That is 1.04 times for `cartesian`, from too few steps to tell it from 1.03 or 1.10. A generation still took 20 s, and moves 19 s.
Three machines were falsely declared lost in about three minutes, while system time and stolen time filled their cores. Steps among those alarms and moves took 14.7 s.

## Under losses

**The question.** What is the goodput of `main` there, under ten losses?

On a third set of machines, 2,160 ranks ran 260 steps with seed 731005, once each. The outputs were equal.

| | Time | A step |
| --- | --- | --- |
| Unprotected, afterwards | 605.5 s | 2.32 s |
| Protected, with 11 losses and 169 restored ranks | 763.6 s | 2.91 s |

**The goodput is 0.79.** It is no headline: it has under 25 losses, and no unprotected run before it. The unprotected step was also slower than the first set's 1.83 s, which flatters the ratio,
and at 1.6 reductions a second it was under the profile's 2.
The job's account gives 231 s where 158 were measured: checkpoints 83.5, moves 81.1, replay 23.2, restores 20.1, logging 16.2 and detection 7.2. So checkpoints and moves cost three times what recoveries do, and come next.
