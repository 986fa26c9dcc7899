# Real machines

The machines were virtual, of one AMD core and 4 GB each. `bench/real-pool` runs the main job on any such pool, and
[the commands for a large one](../docs/thousand-machines.md) take addresses as arguments.

## Three programs, with migration in waves

64 machines and 6 spares, default settings, one run each, all under the losses of seed 828398, which was chosen beforehand for its 25 losses in 1,640 s. Each job ran
for a set time and was cancelled. All steps that a job and its unprotected run both printed are equal. `bench/run analyse` was not run, so the other promises were not checked.

| Program | `main` | `main`, `--no-balancing` | `deep` | `particles` |
| --- | --- | --- | --- | --- |
| Commit | 3d43d3b | 507da5e | just before 5ae03e7 | 9767266 |
| Losses; false alarms | 26; 0 | 25; 0 | 11; 0 | 10; 0 |
| Unprotected; protected, s | 1,476; 1,799 | 1,459; 1,800 | 542; 719 | 518; 488, for the first 236 steps and 6 losses |
| **Goodput** (target) | **0.82** (0.90) | **0.81** (0.85) | **0.75** (0.88) | **1.06** (0.85) |
| Longest time between two steps, s | 25 | 20 | 22 | 9.7 (15) |
| A quiet step; unprotected, s | 1.26; 1.21 | 1.28; 1.21 | 1.01; 0.95 | 1.6 to 2.0; 1.9 to 2.5 |
| The job's own account: detection, restore, replay, s | 14, 27, 97 | 13, 28, 70 | 6, 14, 53 | 5, 5, 22 |
| The same: checkpoints, moves, logging and repair, s | 117, 10, 6 | 135, 11, 6 | 61, 13, 5 | 54, 4, 107 |
| Their sum; the measured loss, s | 269; 323 | 262; 340 | 151; 177 | 197; none |

- **`main` is where it was, although its own account fell from 23% of the run to 15%.** These machines were more alike than those below, so balancing gained 2% and not 9%.
  And a quiet step costs 4 to 6% more than unprotected, which the account does not see. Of the processors' 5% more time, a third is the agent's, a quarter the ranks' own, and the rest the kernel's.
- The unprotected time of `main` is from one run between the two, which ended after 1,011 steps, when a machine's network was out for 3 s. The other 200 are scaled, and change no figure by more than 0.01.
  29 steps straight after the balanced run were 15% slower than that run's.
- `particles` is above 1 because balancing takes the neighbours off its busiest ranks' machines, and its unprotected pace kept falling. Its account overstates the loss for the same reason.
- Under the first 11 of these losses, on the machines of `deep`, `main` had a goodput of **0.46** with `--protect global`, and **0.58** at the baseline commit, f22e52a. Both are against 50 unprotected steps, scaled.
- A run of fbf0193 was stopped after 800 s, since it took a checkpoint every minute. The likely cause was a lone displaced rank that spun on a spare, and so passed for the
  job's busiest. It did not recur after 3d43d3b.

What is left in `main`, for each loss: checkpoints 4.5 s, replay 3.7, the quiet steps 2.1, restore 1.0, detection 0.5 and moves 0.4. A goodput of 0.90 allows 7 s in all.

## Three programs, with balancing

Default settings, 6 spares, 16 ranks a machine, one run each. Seeds were chosen beforehand for their number of losses. Each job ran for a set time and was
then cancelled. Goodput is the time in which `--protect none`, run straight afterwards on the same machines, printed as many steps, over that time.
All steps that both printed are equal. `bench/run analyse` was not run on these, so the other promises were not checked.

| Program; machines | `main`; 64 | `main`; 256 | `deep`; 64 | `particles`; 64 |
| --- | --- | --- | --- | --- |
| Commit; seed | 5baec4a; 95150 | 1e05b8b; 500003 | 5baec4a; 426165 | 5baec4a; 426165 |
| Losses; other machines declared lost | 25; 0 | 10; 0 | 8; 3 | 8; 1 |
| Unprotected; protected, s | 1,340; 1,639 | 623; 689 | 503; 690 | 405; 690 |
| **Goodput** (target) | **0.82** (0.90) | **0.90**, charged 0.89 (0.90) | **0.73** (0.88) | **0.59** (0.85) |
| At f2ec31b | 0.80 | 0.78 | 0.54, on 12 machines | under 0.3, on 12 |
| Longest time between two steps, s | 36 | 16 | 36 | 53 |
| The job's own account: detection, restore, replay, s | 15, 41, 115 | 5, 12, 31 | 5, 21, 52 | 3, 4, 69 |
| The same: checkpoints, moves, logging, s | 128, 80, 3 | 44, 15, 1 | 58, 57, 2 | 54, 8, 0 |
| Their sum; the measured loss, s | 381; 298 | 106; 66 | 194; 187 | 138; 285 |

- **The figure for 256 is not firm.** The unprotected run printed 294 of the 338 steps, and the rest are scaled from its last 40. Its pace drifted between 1.6 and
  2.0 s a step. Against the job's own quiet steps the goodput is 0.85. The 64 drifted too, between 1.5 and 1.7 s.
- The account is within a tenth only for `deep`. It misses what changes the quiet steps: balancing's gain in `main`, and the cost of determinants in `particles`.
- Three of the four unplanned losses were of one machine, which then really vanished. The fourth is not explained.
- What is left is checkpoints, replay and moves, in that order for `main` and in equal parts for `deep`. None of these builds has the [direct path](direct-path.md) or
  [delta transfers](delta-transfer.md).

## 256 machines, and 64, with loans

Commit 179d076, default settings, `ocean --profile main --report-every 1`, one run each. Seeds were chosen beforehand for their number of losses. Both outputs
equalled those of full runs of `--protect none`, and the events kept the promises.

| Machines and spares; ranks | 256 and 5; 4,096 | 64 and 6; 1,024 |
| --- | --- | --- |
| Seed; steps | 24943; 260 | 42003; 480 |
| Losses; false alarms | 14, one in 50 s; 0 | 16, one in 67 s; 1 |
| Unprotected, s | **550.3**, a full run afterwards; 562 scaled from 25 steps before | **860**, scaled from 50 steps before |
| Protected, s | 701.4 | 1,075.4 |
| **Goodput; charged** (target 0.90) | **0.78; 0.78** | **0.80; 0.76** |
| Median detect, fence, restore, replay, s | 0.29, 0.07, 1.26, 2.22 | 0.35, 0.05, 1.27, 3.41 |
| Stall: median; worst, s | 3.8; 8.6 | 5.5; 18.2 |
| Lost to stalls, moves and checkpoints, s | 74, 40, 35 | 89, 62, 67 |

So the median stall at 256 machines is 0.70 of that at 64, where 1.25 is allowed. All 4,096 ranks had started after 0.8 s. The three costs overlap, and
their split is rough: a generation stops the job for about 11 s at either size. The 64 machines were a seventh slower in an unprotected run afterwards, which
ended after 450 steps or so, when one of them really vanished. Four of 265 did so within two hours.

**In turn with ff7d25f,** on the 64 machines, with the same losses for 320 s. The first two new runs are of d118b7e, and the last went first.

| Seed | Steps done by ff7d25f | With loans | Also |
| --- | --- | --- | --- |
| 41007 | 135 | 161 | The old run had two false alarms. |
| 41009 | 124 | 132 | So had this old run; a machine really vanished in the new one. |
| 41016 | 139 | 136 | |

That is 1.19, 1.06 and 0.98 times as many steps, so **the gain from [loans](relief.md) is likely but not well measured.**

**False alarms in 30 undisturbed minutes,** in six pools of 7 machines side by side: none in the three of ff7d25f, and **one** in the three of 179d076. That
machine came back, and really vanished 16 minutes later.

With a steady round trip of 20 to 30 ms among 261 machines, 1,024 ranks ran 12 steps and saved a checkpoint, with the right bytes and no false alarm.

## 64 machines and 6 spares, before loans

`ocean --profile main --report-every 1` on 1,024 ranks, with default settings, a loss every 70 s on average, and
replacements after 180 s. The launcher had a machine of its own. A loss was a blackhole rule, a kill and an erased folder.

Commit c37c3b2, seed 8752, 480 steps: **goodput 0.69** (charged 0.66), which is 896.4 s over 1,291.2 s, with **23 losses, one in
56 s**, and no false alarm. The unprotected time is scaled from the faster of 40 steps before and 40 after (76.6 and 81.2 s), and early
steps are the cheaper ones. The output equalled that of an earlier full run of `--protect none`, and the events kept the promises.

| Seconds | Detect | Fence | Restore | Replay | Stall |
| --- | --- | --- | --- | --- | --- |
| Median | 0.36 | 0.06 | 1.33 | 4.33 | 6.03 |
| 95th percentile | 0.56 | 0.16 | 2.03 | 11.12 | 12.88 |
| Worst | 0.81 | 0.19 | 2.05 | 13.90 | 15.66 |

Twelve generations stopped the job for about 12 s each. They came about every 100 s, where 150 s would be best, probably because logs
were nearing their budget of 1 GB. [The work on idle time](idle-time.md) took a third off the median stall, and **made no difference to
goodput that the long runs can show**.

Short runs in turn do show one: 50 steps with the same two losses and the same output took 165.8, 144.1 and 132.9 s at 1e3dc82, and 135.8, 122.1 and
122.0 s at 5ba03a6, or 0.82 to 0.92 of the time. Most of that is one generation for two, which a long run would not save in that proportion.

The earlier long runs:

Commit aac6efe, seed 24752, 480 steps: **goodput 0.81** (charged 0.76), which is 827.2 s of a full `--protect none` run
afterwards over 1,020.7 s. The outputs were equal, the events kept the promises, and there was no false alarm. The draw was
mild, with **9 losses, one in 113 s**. Against 25 unprotected steps beforehand, scaled up, it is 0.74; but the first steps
need fewer cycles than the rest.

| Seconds | Detect | Fence | Restore | Replay | Stall |
| --- | --- | --- | --- | --- | --- |
| Median | 0.33 | 0.06 | 1.14 | 4.55 | 6.07 |
| Worst (two losses 2 s apart) | 0.37 | 0.12 | 1.48 | 13.01 | 14.46 |

Of the 193 s lost, twelve generations took 119, stalls 44 and moves 14. Most generations seem to have been called for by a
log at half of its budget, before the interval was up, and one straight after another by a tally that was out of date.
Both have been mended since.

Commit 831c16c, seed 29885, 420 steps: **goodput 0.68** (charged 0.65), which is 749.5 s over 1,109.3 s. This draw was
harsh, with **23 losses, one in 48 s**, and there was one false alarm. The unprotected time is scaled from the faster of 25
steps before and 25 after; against the full run of an hour earlier it is 0.66. The output equalled that run's, and the events
kept the promises.

| Seconds | Detect | Fence | Restore | Replay | Stall |
| --- | --- | --- | --- | --- | --- |
| Median | 0.35 | 0.05 | 1.07 | 7.63 | 9.12 |
| 95th percentile | 0.42 | 0.12 | 1.40 | 14.56 | 15.96 |
| Worst | 0.53 | 0.13 | 1.96 | 14.67 | 16.34 |

Of the 360 s lost, stalls took 155, twelve generations 95, and moves 44.

`holdfast plan` had then [predicted](projection.md#how-well-it-has-done) 0.73 at a loss every 70 s. Given the rates that the two runs actually had, and
not calibrated again, it says 0.79 and 0.68: errors of 0.02 and under 0.01.

**No false alarm** came in 30 undisturbed minutes on 45 machines and 2 spares at 5ba03a6, in which 12 generations were saved.

## Why they fall short: the network

A bare TCP stream between two of them carries 50 to 120 MB/s, and costs a core 4 to 5 ms a MB to receive and 2 to 5 to send,
whatever the window or congestion control. A generation is 656 MB each way, so the network alone takes 5.6 s of every core;
with our own share and the wait of small messages behind images, it costs the job 10 to 13 s.

Four runs of 150 steps on 19 machines and 2 spares, each with the same three losses and with the same output:

| Commit | Seconds | Unprotected, scaled from 10 steps | Goodput | From verdict to caught up, s | What it showed |
| --- | --- | --- | --- | --- | --- |
| 1d957d4 | 287.8 | 205.5 | 0.71 | 6.6, 4.5, 7.8 | Moves cost 5 to 6 s |
| just before 671d5ad | 245.4 | 177.1 | 0.72 | 5.5, 6.3, 8.5 | Moves cost 2 to 3 s, but each loss brings a generation |
| 0740dea | 292.0 | 212.4 | 0.73 | 12.9, 3.8, 16.9 | A generation under way slows a replay to a third |
| e1695a1 | 285.5 | 192.2 | 0.67 | 6.4, 7.2, 7.1 | Not any more; the generation is paid for afterwards |

So the work on moves and detection **gave no gain in goodput that these runs can show**, since the machines' speed drifts
by more. It did halve the worst stall.

Three designs were worked out from these figures, and not built. A loss costs about 21 s in all at present.

- *The slowest machines hold nothing, and send one copy that is passed on.* Idle time is steady and large, 15% to 68% by
  machine, but 15% of it is latency that all share. The second tier would need 45 s to hide the extra work, and the later
  save lengthens every replay by about as much as is gained.
- *Trickle a generation over a minute.* The same: up to 4 s gained, and 4.7 s more of replay.
- *Checkpoint only during stalls, leaving out the guests' hosts.* No generation is paid for, but checkpoints are then 100 s
  old on average at 64 machines, and guests move with long logs. It comes to 21 s again, and about 17 s at 1,000 machines.

What would help is fewer bytes, which promise 3 rules out, or a faster replay. Replay is bound by latency here: a step takes
125 ms where its computation takes 40. Keeping a copy of the *small* messages among a machine's ranks on its holders would
leave one hop a step in place of dozens.

## An earlier run on 64 machines and 6 spares

Commit 4a0a623, default settings, `ocean --profile main --report-every 1` on 1,024 ranks. The machines were virtual, of one
core and 4 GB each, and the launcher had another. Their traffic went through tunnels that use that core, and their speeds
may differ by a factor of two. A loss was a cut by blackhole routes, then a kill, then an erased folder; a new agent came
180 s later. Losses were drawn from all 70 at Poisson times with a mean of 70 s, from seed 816679244. That draw was mild:
three came in the 418 s that count, where six are expected.

The job had 260 steps and was **cancelled at a limit of 430 s**, set beforehand, having printed step 233 at 418.0 s.

| | |
| --- | --- |
| `--protect none` on the same pool, 20 steps before and 20 after | 1.27 and 1.18 s a step; scaled to 233 steps, 298.5 and 276.3 s |
| Goodput, up to the last line | **0.66** = 276.3 / 418.0 (0.71 against the slower; 0.64 up to the cancelling) |
| Charged goodput | 0.61 |
| False alarms, pauses | none |
| Bytes | All 234 lines equal those of an undisturbed run of 224 ranks on the same grid, on other machines. |
| Promises, by the events | held |
| Memory a machine, mean of each quarter | 1,200, 1,446, 1,454 and 1,451 MB; 1,920 at most |
| Disk, likewise | 594, 1,154, 1,152 and 1,149 MB |

| Loss at | Detect | Fence | Restore | Replay | Stall |
| --- | --- | --- | --- | --- | --- |
| 70 s (worst, and 95th percentile) | 0.88 | 0.04 | 1.30 | 8.03 | 10.25 |
| 274 s (median) | 0.88 | 0.07 | 1.02 | 7.79 | 9.76 |
| 324 s | 0.85 | 0.04 | 1.01 | 3.89 | 5.79 |
| 420 s, after the last line | 0.90 | 0.09 | 1.28 | unfinished | 10 or more |

Of the 142 s lost, the three stalls are 26. **Checkpoints cost more than losses did:** around each of the six, three to five
steps took 2 to 7 s, about 10 s or more too much in all. The 200 steps of under 2 s took 1.34 s on average. Some of that
excess is the scaling's fault, since early steps can need fewer cycles than later ones, so it somewhat understates the goodput.

Before the run, `holdfast plan --ranks-a-core 16 --state 313M --halo-rate 20M` (3da0137, [calibrated on twelve
machines](projection.md)) predicted 0.74 and a stall of 16.2 s, for 64 machines and for 256 alike. It was too hopeful of the
goodput although the run had half its losses, and too gloomy of the stall. It assumes a checkpoint every 2 minutes; the job
took one about every 70 s. It has not been calibrated on this run.

## Other work on real machines

- [The independent check](independent-check.md#repeated-after-the-last-fixes) held on a pool of 16, and three times in namespaces.
- [A million seeds of the simulator](simulator.md#a-million-seeds): four failed.
