# Checking the promises against recorded jobs

`make promise-check` holds recorded jobs against [the list of promises](../tests/PROMISES.md). It was written by somebody who wrote none of
the product. A seed fixes the draws, and not the timing, so a rerun may take another course.

Its first form passed code that gives wrong answers. These workloads were added for what it missed, each with faults of its own:

| Workload | Program | Faults |
| --- | --- | --- |
| `posted` | Posted wildcard receives, and `MPI_Waitany`, beside a named wait, with synchronous and 3 MiB sends. Only one match is possible. | All ranks of a machine killed together; a pair killed twice; a lost machine |
| `printer` | A second thread prints while the first is in MPI. | Drains and kills |
| `damaged` | A ring | Flipped bits in one holder's copy while the other stands still, and in any file of a machine that is off; a holder lost during a restore |
| `spilled` | A ring whose logs go to disk | Flipped bits in those logs, and then a replay |
| `paused` | A ring, and wildcards | A rank's three machines destroyed and replaced in turn, while the job is below its minimum |
| `outside` | A word through an open file, `system()`, stdin, the process's identity, and a floating-point sum | Nine kinds of loss, cut and pause, but none of the launcher |

## dcc7773

All runs shared four cores of a very busy host, up to four at a time. The checker passed stock MPICH on every part of the recorder, and
noticed 46 of 46 forged records.

| Seed | Run | Broken | Cause |
| --- | --- | --- | --- |
| 79556 | The first form, whole | P12: a halt after `restart_a_copyset_in_turn` | H2, by its symptom |
| 918982 | Whole, 52 faults in long jobs, 19 short jobs and 9 restarted ones | P7 in `posted`; P7, P9, P11 and P51 in `damaged`; P7 and P51 in `spilled`; P7, P9, P11 and P52 in `paused`; P4 in `wild` | R1; S4; R4; S2; a missing event, below |
| 87426 | `posted`, `printer`, `spilled` | P7 in each: the job was stopped as not deterministic | R1, R3, R4 |
| 558329 | `damaged`, `paused` | P7, P9, P11, P51, P52: both jobs waited for copies for good | S4, S2 |
| 827391 | `printer`, three times | P7 and P9 once; P21 once, with doubled lines and code 0 | R3 |
| 654016 | `damaged` with `damage_a_disk` alone, three times | P7, P9, P11 and P51 in each; P4 in two, as the restored rank crashed | M25, which was not known |
| 888209 | `damaged` twice, with 15 damaged disks and 15 losses during a restore, but sparing the copy of the program | Nothing | |

A job that is ended breaks P9 as well as P7, which the check did not yet say under the seeds 918982 and 87426.
Under seed 918982 these held: P1 to P3, P5, P6, P8, P10, P12 to P16, P21, P22, P24, P25, P30 to P37, P40 to P42 and P45. That is a statement about
these records only: the scripts of [the known bugs](../tests/bugs/README.md) break several of them at the same commit. P28 got no verdict, since
`posted` never ended. `printer` noticed R3 in three of five jobs.

The new workloads can pass. On early builds with the fixes of R1, R3 and R4, `posted`, `printer` and `spilled` held (seeds 446491 and 962902), and with
that of S2, `paused` did (276690). `damage_a_copy` has not yet met a build with the fix of S4.

### What was new

- **M25: a restored rank runs the lost machine's copy of the program, unchecked.** The restorer first tries the path in the image, and compares only the
  build id. Where machines see each other's data folders, one flipped bit there crashes the rank until the job ends, or gives a wrong answer with code 0.
  `tests/bugs/histories/restore-maps-lost-machines-program.py` printed 43 for 42 in two of two runs, and 42 in its control.
- **A move can leave no event** (seed 918982, `drain_everything` with SIGTERM to every process; seen once). Two ranks ran on a machine in epoch 1. The machine
  `left`, and they were `restored` in epoch 3, with no `moved` for epoch 2, which [events.md](../docs/events.md) promises. Probably they were killed as they arrived.
  The output was right. The checker counts it against P4, since by the events nothing had harmed them.

## 0e4cb30

One whole run, under seed 394437, on four cores that it shared with the test suite. **Every promise that was checked held:** P1 to P16, P21, P22, P24, P25, P28,
P30 to P37, P40 to P42, P45, P51 and P52. It had 69 faults in long jobs, 12 short jobs and 7 restarted ones, with 747,696 messages and 207 restores. The checker
passed stock MPICH, and noticed 46 of 46 forged records.

Most kinds of fault struck once or twice, so this says little about rare timings. The longest stall was 42 s, in the job that met `no_majority` and `drain_everything`.
[The known issues](../docs/known-issues/README.md) still break several of these promises, with requests and faults that this check does not make.

### Promises that are weaker than at dcc7773

The words of [the list](../tests/PROMISES.md) are unchanged. This is where the system now keeps less of them than it did.

| Promise | What changed | Since |
| --- | --- | --- |
| P31 | Where an origin fetches after `MPI_Win_start`, and a rank on the way polls or has threads, a wildcard or a lock, the order may depend on timing. It is recorded. | [M2](bugs/m2-fetch-after-start.md) |
| P17 | Every wait is a determinant, so a job with no clocks and no wildcards can halt too. | [R1](bugs/r1-replay-out-of-turn.md) |
| P23 | Ranks on different machines share `/dev/shm`, and after `MPI_Comm_split_type` some temporary files that ranks mean to share are split. Each can give a wrong answer that it did not give before. | [M5](bugs/m5-wrong-files.md), [M47](bugs/m47-shared-name-with-a-zero.md) |
| P25, P36 | In a replay of threads a clock may go back, and different threads' readings may lose their order. | [M76](bugs/m76-clock-goes-back-in-a-replay.md), [M77](bugs/m77-order-of-threads-clocks.md) |
| P7 | A child that must run again may stop its job, also where repeating it did no harm. One that waits for its rank's end holds the job. Appending to a scratch file that is named by the rank on the node gives code 1. | [M12](bugs/m12-children.md), [M52](bugs/m52-child-awaits-its-rank.md), [M47](bugs/m47-shared-name-with-a-zero.md) |
| P40 | A command that is open by `popen(…, "w")` is lost with its launcher, and the code is 1. | [M24](bugs/m24-filters-run-late.md) |
| P45 | No set is archived while a file is open for writing that has lost its name, and has others only where the job may not write. | [L55](bugs/l55-lost-name-stops-archive.md) |
| P50 | `check` says "cannot tell", where it said "safe", if the order of wildcard receives or of lines shows in the output, or if messages vary and the logs are too long for a whole replay. | [H10](bugs/h10-check-excuses-results.md) |

### Tests that changed

These were compared by reading, with their forms at dcc7773 and with the scripts that first showed the bugs.

- `files_return_to_the_start_of_each_log` accepted any checkpoint that was refused for a lost name. It now asks whether one was lost, which found [L42](bugs/l42-log-link-stops-archive.md).
- `power/renamed-machine-deletes-copies.py` brings back a second disk in one layout, where no system could pass without it. The renamed disk is still needed.
- `stopwatches.c`, which two older tests use, reads five clocks in place of one, as often in all.
- This check harmed each workload for 40 s in place of 60 s. It is 60 s again, and half that for the workloads above.
- The scripts in `power`, and four about security, are skipped on a machine that lacks what they need.
- The four `halt-*.sh` scripts are now in the simulator's `power_cuts.rs`, with the same timings and seeds. The simulator's checkers are as strict, or stricter.

These changed later. Each was judged, by reading, by somebody who had not made the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `tmp-name-made-in-any-way.py` | Its case `appended` needs the right sum, and now code 1. | **Less strict,** and the old demand was right. It stays in `tmp-name-appended-fails.py`, as the open [M47](bugs/m47-shared-name-with-a-zero.md). |
| `three-images.py`, `a_holder_keeps_two_images_…` | They count by rank, and allow six images with [own copies](bugs/s62-own-copies-beyond-the-total.md). | **Less strict in all,** as own copies require. The script still allows four for 70 s, but under a `--log-budget` that leaves no room for those. |
| `pause-cuts-stdout.py` | It runs with `--sync-files never`, as when it showed R7. | As strict for R7. Only `cut-in-a-flood.py` has a flood under the default ([L18](bugs/l18-pipe-at-the-speed-of-syncs.md)). |
| `local-restart-doubles-pipe.py` | The 4 KiB that `restart` names as in doubt may come twice. | The old one demanded what no launcher can know. |
| `module-differs-between-machines.py` | A pause that names the module passes. | The old one could not pass with machines passed over. `like-machines-passed-over.py` guards against a needless pause. |
| `drain-and-short-cut.py`, `killed-on-arrival.py`, `local-halt-ends-job.py` | A fault that has missed its moment is made again. | As strict. A miss gave no verdict before either, and the first fault that lands is judged. |
| This check | It consents to a halt that waits for the disk which it has just emptied. | The old one was wrong, since P17 has the launcher stay. |
| Three simulator scripts, and the planted `NoWriteNumbers` | They set `small_disks`. | That is their old situation. The same faults run with own copies too. |
| `mixed_machines.rs` | Its tests of levels use `--any-processor`. | As strict. The default has tests of its own. |
| `gnuplot-runs-too-late.py` | Removed. | `filter-runs-too-late.py` has the same program and limits. |
| `attach-trusts-forged-records.py` | Its forged diary has a frame. | Stricter. The old one was never read. |
| `restart-trusts-forged-undo-log.py` | It restarts in the forged job's directory. | As strict, since that favours the forger. |

The other changes add cases or assertions, or take `Expected to fail.` away.

## dc71865

All runs shared four cores, three at a time. Every seed was fresh, and these are all the runs that were made.

| Run | Seed | Verdict |
| --- | --- | --- |
| `make promise-check`, whole: 87 faults in long jobs, 26 short jobs, 14 restarted ones, 916,896 messages, 288 restores | 17192 | **Held:** P1 to P16, P21 to P26, P28 to P37, P40 to P42, P45, P51, P52, P57, P58. 51 of 51 forgeries were noticed. |
| `wild` with `--sync always`, and ten copysets that restart with a stale disk | 542669 | Held, through four halts and their rollbacks |
| `make independent-check`: random; aimed; zones on one disk; without outcomes | 809861; 60421; 994397; 376629 | Held |
| Halts; consented; feigned loans; archives | 412425; 755037; 988265; 386518 | Held. One of eight loans did not come within 40 s. |
| Disks; with a site's etcd; ledgers with a site's etcd | 32019; 818170; 898236 | Held |
| Ledgers | 509864 | **Broken: P7, P9 and P19.** After a power cut both holders of two ranks came back empty, and the job waited for good ([S11](bugs/s11-last-checkpoint.md)). It named all ranks ([H42](bugs/h42-pause-names-every-rank.md)). |
| Ledgers again, since that job's records could not be checked | 286156 | Held |

Seed 17192 was started three times, since the check itself was wrong twice:

- Its control failed on stock MPICH, which gives uninitialised memory where a view with gaps reaches beyond the end of an empty file. That file is now filled beforehand, for MPICH alone.
- A copyset of a job that syncs restarted, and a rank's own disk came back empty. The job halted, and its launcher stayed for that disk, both as P17 says. The check consented to such a halt
  only once the launcher had left. It now does so too if the one disk that is away is the one that it has just emptied.

`make independent-check` needed no change. Requests that neither check makes broke more promises: see [the admitted limits](admitted-limits.md).

## After further fixes

These are all the runs that were made, and **every one held.** The seeds were fresh, but for 509864.

| Commit | `make promise-check` | `make independent-check` |
| --- | --- | --- |
| c3ecbf2 | Whole: 126255 (115 faults, 407 restores) | Halts 948829, archives 147103, random 639848, aimed 786550, disks 112793, consented 61261 |
| 3fd4ca0 | Whole, in two halves: 669035 and 475130 (104 faults, 288 restores) | Random 348297, archives 13469, aimed 546239, disks 342280, halts 545292, ledgers 189220 |
| 217dfcf | Only `damaged`, `paused` and `wild`, without the controls: 766175 (8 faults) | Disks 822139, halts 419873, ledgers 509864 |

Only 217dfcf has the fix of S11. Seed 509864 had lost the job without it, but a seed does not fix who the holders are, so that is weak evidence.

## 324e3a3 and 4010706

These are all the runs that were made, up to four at a time on four cores of a busy host. The seeds were fresh, but for 509864.

| Commit | Run | Verdict |
| --- | --- | --- |
| 324e3a3 | `make promise-check`, whole, in two halves: 276586 and 398696 (124 faults, 377 restores). Three workloads with `--sync always`: 74230. | Held. 51 of 51 forgeries were noticed. |
| 324e3a3 | `make independent-check`, whole: random 818816, aimed 232985, archives 541399, zones 27208, without outcomes 825505, halts 113790, consented 104825, disks 209175 and 556090, ledgers 798762, 509864 and 214935, feigned loans 984054 | Held. Three of eight loans did not come. |
| 4010706 | Archives 373081, halts 773084 | Held |
| 4010706 | Consented 507953 | **Broken: P7.** A short job ended with 134. |
| 4010706 | `make promise-check` 236439 and 101081, disks 471721, ledgers 509864 | Stopped at that finding, with nothing broken until then |

In that job a rank under a wrapper script was lost before its first checkpoint, replayed from its start, was saved, and was lost again. Each restore then
panicked on reading its determinant log. Two kills at those moments show it without load. With no wrapper, or without the first kill, the job ends with 0.

## 1d3c172

It has the fix of [R73](bugs/r73-script-replayed-then-restored.md), the bug above. These runs shared four cores of a busy host, up to six at a time. The seeds were fresh, but for 507953.

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole, in two halves: 313723 and 199574 (97 faults, 299 restores) | Held. 51 of 51 forgeries were noticed. |
| Consented 507953 | Held. A seed does not fix the timing, so R73's own script, which passed, is the better evidence. |
| Random 496205, aimed 906693, archives 767796, zones 794638, without outcomes 679385, halts 917140, disks 896315 and 213413, ledgers with a site's etcd 422190, feigned loans 354043 | Held. 3 of 8 loans did not come. |
| Consented 643526, ledgers 584793 | Both failed through a signal from outside, and held when run once more without it. |

Those two had been started in the background, and each had processes frozen when the command that had started them returned. Stopped processes then get `SIGHUP` on that host,
as a stopped `sleep` showed. In one run three frozen etcd died of it and were started again, so there was no outage and no pause. In the other a frozen agent died in silence and never
rejoined; its signal was not recorded, but the moment fits. Run the checks in the foreground. Two attempts to repeat the agent's death (620183, 340884) were ended once the cause was known.

## 64d145c, 786106c and 5a0a0ee

These are all the runs that were made, up to ten at a time on four saturated cores. Every seed was fresh. **None gave a wrong answer with code 0.**

| Commit | Run | Verdict |
| --- | --- | --- |
| 64d145c | `make promise-check`, whole: 573452 (55 faults, 168 restores) | Held. 51 of 51 forgeries were noticed. |
| 64d145c | Random 897333, aimed 263788, archives 786703, without outcomes 252206, halts 858070, consented 23154, disks with a site's etcd 756293, ledgers 877584 and 834201, feigned loans 212757 | Held. Only 2 of 8 loans came in time. |
| 64d145c | Zones 882807, disks 549399 | **Failed;** see below. Under other seeds, 349994 and 37171, they held. |
| 64d145c | `power/random-cuts.py`: 330929564, 221128736, 3110116931 | Held: 216 real power cuts in 36 jobs, and one more after each end |
| 786106c | Four workloads of `make promise-check` without the controls 416779, random 101194, archives 852607, halts 651849 | Held |
| 786106c | Aimed 18920 | **Failed;** see below |
| 5a0a0ee | `power/random-cuts.py`: 25977, 471 | Held: 24 cuts |

- **882807.** Three seats had been lost in 7 s, and were still being refilled when `kill_during_a_save` destroyed two more for good. By the agents' logs that left no majority. The job paused and said so,
  as P6 asks, but the fault demands that it go on. Unlike some others, it does not ask `leaves_a_majority`.
- **549399.** With no room anywhere, saves went on for 6.4 s, and the third etcd stopped after 9.4 s. The job paused 6 s after that, while its ranks still ran, and 0.4 s after the check had stopped waiting.
  That keeps P10. But the pause named no disk, which breaks P20: [H200](bugs/h200-full-seats-not-named.md).
- **18920.** A machine was given up just as a rank was restored on it. The launcher wrote `lost` 12 µs before that `restored`, so the checker took the rank's next restore for a survivor's. P4 held, and the output was right.

The checks were left as they are, so the first and the last can recur.

Seven new programs on four ranks were compared with stock MPICH, in stdout and every file. They were in C, C++, Fortran and Python, with OpenMP, threads, wildcards, both kinds of one-sided access, MPI-IO, HDF5, netCDF, SQLite,
locks, commands and children. They are not in this repository.

| Commit | Faults | Jobs with the same bytes | The others stopped with code 1 |
| --- | --- | --- | --- |
| 64d145c | 202 kills of ranks and machines, 78 pauses, 71 drains, 46 kills of the launcher, 116 restarts from an archive | 72 of 77 | Three by [L200](bugs/l200-command-blocks-attach.md), which was new; two by [L40](bugs/l40-restart-repeats-commands.md) |
| 64d145c | 97 real power cuts, ten of them followed by a restart | 19 of 20 | L200 |
| 786106c | As in the first row | 5 of 5 | |
| 5a0a0ee | The same | 22 of 23 | L40: a command had outlived its launcher |

Two more jobs under power cuts got no verdict, since the disks' images had filled the test's memory. A cut just after a job's end brings back its `.holdfast-*` folder, which then stays.
The check also found [H106](bugs/h106-job-0-has-0-ranks.md).

## ca2202e and b761165

These are all the runs that were made, up to eight at a time on four saturated cores. Every seed was fresh. **None gave a wrong answer with code 0.**

| Commit | Run | Verdict |
| --- | --- | --- |
| ca2202e | `make promise-check`, whole: 746879 (70 faults, 245 restores) | Held. 51 of 51 forgeries were noticed. |
| ca2202e | Random 264132, aimed 999375, archives 638983, without outcomes 186303, halts 876707, consented 898327, disks 633213 and 621697, ledgers 829615 and 599102, feigned loans 593905 | Held. Only 2 of 8 loans came in time. |
| ca2202e | Zones 728383 | **Failed: P47;** see below. Under 812808, run since that job's records could not be checked, it held. |
| ca2202e | `power/random-cuts.py`: 136542 | Held: 48 real power cuts in 8 jobs, and one more after each end |
| ca2202e | The seven programs, against stock MPICH: 938727 and 466114 (81 kills of ranks and machines, 25 pauses, 20 drains, 14 kills of the launcher before `attach`, 46 restarts) | 25 of 28 jobs had the same bytes. In three, `restart` asked for `--force` after the launcher was killed amid a command ([L40](bugs/l40-restart-repeats-commands.md)). |
| ca2202e | Five of them under 25 real power cuts and 7 restarts: 470704 | All five had the same bytes. A cut just after the end still brings back the `.holdfast-*` folder. |
| b761165 | Only `paused` and `damaged` of `make promise-check`, without the controls, 145721 (5 faults); archives 861843, halts 781744, consented 405835, disks 695193 | Held |

**728383.** `kill_a_zone` came 14 s and 5 s after the loss of two other seats, and 25 s after a storm. By the agents' logs four seats served, the last for 1.3 s, and two of them were in that zone.
The job paused and said that it had no majority, as P6 asks. So P47 holds only once the seats have been refilled, which its words do not say. That took 4 to 9 s for each seat on these cores, where
[coordinators.md](../docs/coordinators.md) has a second or two. As under 882807, the fault does not ask `leaves_a_majority`, and it can recur. It is [H390](bugs/h390-zone-lost-while-seats-are-refilled.md).

**A changed test.** `command-precedes-first-set.sh` is to bring back the case that `restart-repeats-early-change.py` had at 64d145c. At ca2202e it left the order to chance, and in 8 of 8 timed runs the first set
began before the command's change. Since f02a29d the command comes first by over 1.6 s (3 of 3), and the demand is the old one: code 0 and a count of 1. The script does not assert that order.

## afc5812

These are all the runs that were made, up to seven at a time on four saturated cores. Every seed was fresh. **None gave a wrong answer with code 0.**

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole: 84776 (92 faults, 342 restores) | Held. 51 of 51 forgeries were noticed. |
| Random 25466, aimed 364519, zones 978886, without outcomes 613456, halts 401375, consented 744325, disks 858187 and 900328, ledgers 574085 and 453310, feigned loans 772193 | Held. All 8 loans came. |
| Archives 747321 | **Failed, by the check's fault;** see below |
| `power/random-cuts.py`: 9614 | Held: 36 real power cuts in 6 jobs, and one more after each end |
| The seven programs, against stock MPICH: 393931 (80 kills of ranks and machines, 29 pauses, 26 drains, 21 kills of the launcher before `attach`, 86 restarts) | **Broken: P7 and P45.** 33 of 38 jobs had the same bytes. One restart stopped with code 1 ([L400](bugs/l400-set-amid-reading-child.md), which was new), and four asked for `--force` after the launcher was killed amid a command ([L40](bugs/l40-restart-repeats-commands.md)). |
| Five of them under 30 real power cuts and 4 restarts: 453129 | All six jobs had the same bytes. A cut just after the end still brings back the `.holdfast-*` folder. |

**747321.** The relay runs until it finds the file `stop`, and the check takes it to have no outcomes. The second job printed a line in round 400. The third, from an earlier set, found `stop` in round 399,
and the launcher disowned just that line, as [archive.md](../docs/archive.md) says. The line is that of a longer undisturbed run, and without it the records hold. The check was left as it is, so this can recur.

## ed93e31, e10282d and 834b21a

These are all the runs that were made, up to thirteen at a time on eight saturated cores. Every seed was fresh. `make promise-check` ran in four parts. **None showed a broken promise.**

| Commit | Run | Verdict |
| --- | --- | --- |
| ed93e31 | `make promise-check`: 174499, 494486, 743985; and `wild` with `outside`, 208819 | Held, but **208819 failed by the check's fault;** see below |
| ed93e31 | Archives 745797, without outcomes 635012, disks with a site's etcd 76255, ledgers 529315 and 971973, feigned loans 176435 | Held. 7 of 8 loans came. |
| ed93e31 | Random 656204, aimed 847692, zones 114928, halts 684313, consented 978433, disks 13416 | **Failed, for want of cores;** see below |
| ed93e31 | The seven programs, against stock MPICH: 381885 and 305626 (82 kills of ranks and machines, 26 pauses, 33 drains, 27 kills of the launcher before `attach`, 73 restarts) | All 35 jobs had the same bytes. |
| e10282d | Random 355372, aimed 565205, archives 315086, zones 777807, halts 887700, consented 315504, disks 437945 | Held |
| 834b21a | `make promise-check`, whole: 185593, 136343, 878880, 577043 (86 faults, 264 restores) | Held. 51 of 51 forgeries were noticed. |
| 834b21a | Random 251113, aimed 563170, archives 897288, without outcomes 412476, halts 52915, consented 304079, disks 652735 and 552339, ledgers 358171 and 222553 | Held |
| 834b21a | The seven programs: 311736 and 656661 (47, 13, 11, 13 and 28 such faults) | All 16 jobs had the same bytes. |

**The six.** The reference runs of stock MPICH were started on the same cores. Each of its spinning ranks has a session, and Linux shares cores out by session, so all the pools together got the share of one rank.
In the same 94 s every one of the six stalled, and the checks wait for 90. By their logs the agents waited for a core for over half of that time. The jobs paused and said that they had no majority. Four were seen to go on
when MPICH ended. The pools of 684313 and 978433 were taken down just then, so their return was not seen. The records of the six were not checked.

**208819.** In `drain_everything` two ranks were ended by SIGTERM just before their machine's drain. They were `moved` with pid 0, as [events.md](../docs/events.md) allows, and then `restored`.
The checker knows killed ranks by the pid in their last event, so it took them for survivors (P4). It made no other complaint. The check was left as it is, so this can recur.

## d3f177a

These are all the runs that were made, eighteen at a time on twenty saturated cores. Every seed was fresh. `make promise-check` ran in four parts. **None failed.**

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole: 682466, 919207, 631765, 360406 (122 faults, 381 restores) | Held. 51 of 51 forgeries were noticed. |
| Random 575875, aimed 445318, archives 123629, zones 359625, without outcomes 225736, halts 549885, consented 34836, disks 746043 and 233813, ledgers 537425 and 423204, feigned loans 680764 | Held. All 8 loans came. |
| The seven programs, against stock MPICH: 156614 and 522791 (60 kills of ranks and machines, 17 pauses, 21 drains, 18 kills of the launcher before `attach`, 55 restarts) | All 25 jobs had the same bytes. |

No real power cuts were made at this commit.

## 2b5e46c

**All eighteen parts held.** `make promise-check`: 515200, 708481, 187322, 979506. Random 367704, aimed 250800, archives 442468, halts 571238, zones 581947, feigned loans 203112, disks 154320 and 534837,
ledgers 912401 and 122599, consented 702129, without outcomes 847131. The seven programs: 217595 and 978407.

## ceb6635

These are all the runs that were made, up to five at a time on four cores of a busy host. Every seed was fresh. **None gave a wrong answer with code 0, and none showed a new bug.**

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole: 874351, 910012, 563212, 980608 (113 faults) | Held, through one halt after a holder came back with an old disk. 51 of 51 forgeries were noticed. |
| Random 18419, aimed 692267, archives 11839, zones 882230, without outcomes 807463, halts 930553, consented 842902, disks 774955 and 689307, ledgers 797085 and 130005, feigned loans 531434 | Held. 7 of 8 loans came. |
| The seven programs, against stock MPICH: 822000 and 413583 | All 13 jobs had the same bytes. |
| `power/random-cuts.py`: 315771, 154978, 559189, 894604, 723320, 727657 | Held: 252 real power cuts in 42 jobs, and one more after each end |
| The same in a pool of six, where a copyset's cut leaves survivors, and some jobs have the default checkpoint interval: 197566, 659061 | Held, with no halt: 125 cuts in 25 jobs |
| Five of the seven programs under 122 real power cuts and 29 restarts: 663320, 775685, 107136, 54975, 325295 | 23 of 25 jobs had the same bytes. **Broken: P40,** once, by the open [L200](bugs/l200-command-blocks-attach.md): a cut amid a command made `attach` ask for `--force`. The other is below. Two more jobs got no verdict, since the disks' images had filled the test's memory. |
| A ring with padded structures and wildcards, under the faults below: 546156, 861521, 310164, 52743, 527915, 187373, 220810, 953014 | 65 of 66 tries held. **One failed by the check's fault;** see below |

The ring is not in this repository. Its stdout and files were compared with computed ones, and most of these faults came with random kills, pauses and restarts of machines.

| Promises | Request or fault |
| --- | --- |
| P7, P15, P54 | Three shutdowns of a rank's machine, and five kills of that rank; drains down to two machines, and growth back |
| P10, P43, P64 | A stdout that nobody reads; no launcher until the output budget is used up; a stopped rank; the sum of `time_spent` |
| P19 | A copyset off for 50 s, beyond `--wait-for-copies`, and together with the majority |
| P20, P53, P63 | A full disk at the launcher; logs of 16 MiB; a full archive, and then a restart on a new pool |
| P27, P50 | A program that sends `rdtsc`, replayed and given to `check`, and a fit one |
| P41, P42, P49, P58 | `--standby` behind a stopped launcher; the loss of the whole pool during `suspend`; stdin from a file and a pipe through `attach`, with other exit codes than 0 |
| P46, P62 | The program deleted and overwritten as machines are replaced; a search of all disks for the environment after the end |

**663320.** The test had mounted the machines' disks under `/tmp`, where the job may write. After a command the launcher syncs every such file system, so the cut of a machine was a failed sync at the launcher.
It named that disk and left with 75, as [operating.md](../docs/operating.md#another-computer) says, and the test did not attach. With the same fault made on purpose, `attach` gave the right bytes. The other seeds had the disks elsewhere.

**527915.** The check demanded a pause within 90 s of blocking stdout. But the ranks had printed only 13 MB of a budget of 64 MiB, and were still going on, so `running` was true. With a budget of 1 MiB the job paused, four times in four.

## fe780b50

These are all the runs that were made, eighteen at a time on twelve cores of a busy host. Every seed was fresh. **No promise broke. One run failed by the check's fault.**

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole: 804567, 840839, 702149, 359910 | Held. 51 of 51 forgeries were noticed. |
| Random 562678, aimed 784702, archives 305206, zones 218034, without outcomes 851198, halts 521507, consented 826753, disks 326991 and 308269, ledgers 909706 and 915303, feigned loans 425144 | Held |
| The seven programs, against stock MPICH: 638320 and 707012 | All 13 jobs had the same bytes in stdout and in their own files. One left a folder more; see below. |
| `power/random-cuts.py`: 47206, 140116, 213930, 237327, 488102, 646079, 661372, 713129, 732659, 739055, 818028, 928549 | Held: 216 real power cuts in 36 jobs, and one more after each end |

**638320.** The launcher was killed while the job's commands ran. `restart` could not tell who had last changed one of their files, so it kept a copy in `.holdfast-undo-*.removed-*` and named it,
as [archive.md](../docs/archive.md) says. The check compares whole directories, and took that folder for a difference. There was no other. The check was left as it is, so this can recur.

**Two changed scripts** were checked by somebody who did not change them. Since 7446d8e6, `operations/leader-commits-nothing.py` still fails on two builds without the fix of
[H670](bugs/h670-leader-commits-nothing.md), with no line in 90 s, and passes at this commit. `power/dead-mount-ends-job.py` changed only in its header.

## 5a27aae8

A shorter check, after the fixes of L820 and S811, with fresh seeds. **All held.** Random 408392, archives 57802, halts 4417, consented 638773, disks 168333, ledgers 756274. The seven programs: 401245 and 506996 (9 jobs).
`power/random-cuts.py`: 60470, 241742, 502852, 513087, 600238, 717702, 758879, 915021 (96 real power cuts in 16 jobs). `make promise-check` and the other six runs were not repeated.

## 194e2e54

The same code as at 5a27aae8. Eighteen runs at once on a busy host, each made once, with fresh seeds. **No promise broke. One run failed by the check's fault.**
Held: `make promise-check`, whole (698128, 420690, 933411, 485250), random 178816, aimed 273409, archives 757809, zones 884913, without outcomes 730234, halts 723080, consented 803279,
disks 884902 and 749009, ledgers 23219 and 401727, feigned loans 5742. The seven programs: 571756 and 979780; all 13 jobs had the same bytes as under stock MPICH. `power/random-cuts.py` was not repeated.

**979780** failed as 638320 did: after a killed launcher, `restart` kept and named a copy of a file that `sed -i` had changed, and that folder was the only difference.

The case `lowered`, which `process/process_state.c` has gained since ceb6635, was read by somebody who did not write it. It adds a function and a branch for its own name; the other cases are as strict as before.

## f0bf633c and 34e3510b

At f0bf633c the whole check held, under seed 156905, with 93 faults and 272 restores. Yet that release lost data under parallel HDF5, so the check gained these workloads:

| Workload | Program | At f0bf633c |
| --- | --- | --- |
| `datasets` | Chunked datasets by Debian's parallel HDF5, and the calls of HDF5 1.14: a collective fill, and then independent writes | The latter broke P1 and P66 (503124) |
| `asides` | Handlers that append while the rank waits in MPI, and children that no record can stand for. Where the documents allow a replay to stop, what was published is still checked. | All four jobs broke P7 (164710) |
| `bulk-by-launcher` | `bulk` without direct writes, as is now the default | Not run |

The runs at 34e3510b shared four cores of a very busy host. Every seed was fresh. **No run gave a wrong byte. Two bugs broke promises.**

| Run | Seed | Verdict |
| --- | --- | --- |
| Whole, without the new workloads | 277226 | **Broken: P4,** once, in `printer`. All else held. |
| `printer` with drains alone | 779749, 474567 | **Broken: P4.** Of 56 ranks that moved, 9 were restored. |
| The controls, `datasets` and `bulk-by-launcher`, with 18 faults | 107986 | Held. Stock MPICH passed, and 58 of 58 forgeries were noticed. |
| `asides`, with 21 faults | 456606 | Held, with three stops by name |
| `asides`, with 60 faults | 217517 | **Broken: P7,** once. Six other jobs stopped as allowed. |

- **A rank with a second thread that prints crashed as it arrived,** and went back to its checkpoint, against P4 and P15. The thread ran before the arena was mapped again, and
  looked there for [demands for a checkpoint](episodes.md). Nothing of ours named the signal. The kernel's log had the address.
- **A move ended the wait for the checkpoint after a child,** against P69. The rank published the child's word, and after a loss the job stopped as not deterministic.
  `child-after-a-move.py` showed it four times in four. Our first guess, that any rank which has just moved counts as replaying, did not reproduce.
- **Not explained:** four jobs of a draft of that script, run at one time, did their last round and had not ended 90 s later. Over a dozen like them ended at once. The host's disk was
  very busy, and a launcher syncs whole file systems after children, which may be the cause. Their records were not kept.

At d549ddea, before either fix, the whole check ran in six shares at once (`--seed 255597 --share K 6`), in under seven minutes on four cores. All 39 kinds of fault landed.
**P7 and P9 broke in `printer`:** that crash came at each restore of one rank, and ended the job with 139. All else held.

### Promises that the documents have narrowed since f0bf633c

| Promise | What changed | In the list |
| --- | --- | --- |
| P9, P13 | After a blackout the pool waits for every seat, where most were enough. | Unchanged; P75 is the new rule |
| P44 | `rebuild` needs every coordinator's answer or name. | The row says so |
| P53 | The disk is six times the ranks' memory, where it was four. With less, a job pauses that used to run. | The row says so, and P76 |
| P15, P55 | A rank whose child has left a daemon is neither saved nor moved. | Unchanged; P70 |
| P7, P39 | Some programs that ran unchanged now need `--tmp`, `--allow-ipc`, `--allow-write`, `--allow-unsupervised` or `--any-processor`. A restore that loses a Python wrapper makes the code 1. | Unchanged |
| P1, P23, P31, P45 | M2, L10, and parts of M32, M40, M47, R6 and S5 were bugs, and are now [limits](../docs/promises.md). | Unchanged |

## At 6ee423c9

With seed 144702, every checked promise held through 152 faults and 411 restores.

Afterwards db622dea let a read of a spilled log finish before another begins. Without that change, the test of full disks with logs
over budget hung in 2 of 3 runs. With it, 7 of 7 passed.

## 899256c1

These are all the runs, each made once with a fresh seed, on four cores of a host whose load was over 100. **One bug broke promises. One run failed by the check's fault.**

| Run | Verdict |
| --- | --- |
| `make promise-check`, whole, in three shares: 108611 (137 faults, 336 restores) | **Broken: P7 and P68,** in one job of `asides`. All else held, and 58 of 58 forgeries were noticed. |
| Random 445944, aimed 925834, zones 246537, without outcomes 300073, halts 553683, consented 449755, disks 718066, ledgers 779080 | Held |
| Archives 222031 | The check crashed. With the check mended, the same records hold. |

**108611: an alarm came twice.** A handler's `write` failed just after a restore, and its program exited with 5. A snapshot read the timers first and the pending signals later,
so an alarm that fell due between the two was in the image as both. The second handler's `open` would then get the logged answer to another call. That course is inferred from the records.
`alarm-comes-twice.py` shows the cause itself, as a wrong count with code 0, at f0bf633c too. It has `strace` hold the snapshot up: 120 plain kills, and 30 of ranks with 300 threads, had not met the moment.

**222031.** The restart disowned a line of round 215, and the check ended the slow new job at round 200. It then looked for that line's second printing.
Now nothing need follow if the rank's record ends before that round.

### Tests that had been changed since f0bf633c

Somebody who had not changed them compared each with its old form.

| Test | Finding |
| --- | --- |
| `amid_child.py` and its scripts | **Weaker:** the child ended at once, so a set had only a moment to be taken amid it. The child now stays for 2 s, and such a set fails the test, as at f0bf633c. No case was lost. |
| The nine programs that use `unrecorded.h` | The same call with a mark. No assertion changed. |
| `library-first-loaded-elsewhere.py` | It also demands a pause that names the file, unless the result is right without one. It fails at f0bf633c. |
| `three-images-with-own-copies.sh` | Its bound is now that of `three-images.py`. Its larger logs no longer decide which copies a disk has; one run with them held. The bound of four images went with P53. |
| `planted.rs` | The dropped run needs a job that runs without room for its own copies, which now pauses. The same planted bug is still caught. |
| `home-job-reaches-later-file.py` | It was expected to fail. What it asked for is still not kept under `--allow-write ~`, as [security.md](../docs/security.md) says. |
| `stopwatches.c` (3ddbac50) | The faults and assertions are the same. The old program differed in every replay, which P27 says must stop the job. |

db622dea is sound, and has a unit test that fails without it. It is not fair: a reader that always has a read under way keeps another waiting, until it stalls or has left the disk.

## 6aa4f348

`make promise-check` ran whole, in five shares, under seed 143014. **Every checked promise held,** through 104 faults and 261 restores, and 58 of 58 forgeries were noticed.
That build lacks the fix of the alarm, and the later changes to own copies and to the seats' turns.

Each new rule, but that of the seats' turns, was also tried with variations that its author had not. These failed:

| Rule | Variation | Outcome |
| --- | --- | --- |
| R41 | A script's program looks at its first run's file through a child or a link. A replay opens an input without libc, which then changes. | Both now stop before anything is printed. |
| M53 | The rank tells by closing a lock, or a second child reads the file. The child tells, or the second reads, by a file that is open already. | The first is now right, and the second stops. The others were left open. |
| L40 | Another program appends to a file to which the rank itself has. | Was left open |
| M473 | A child renames the job's directory. | Was left open |
| R12 | An installed file has the same bytes, but another time or mode. | Was left open in part |
| W2 | `replay-exits-unchecked.py` ends with 1, but has printed both runs' values. | Was left open |
| S11 | As `as_soon_as_a_rank_is_restored(reboot)` in the simulator, but the old machine is only paused for 20 s, and `clock_rate` is 100. | Was left open |

The last failed at one of 40 timings, number 3, where the new machine restarts 4 ms after the rank starts. The old machine returned and its copy was counted, yet the job waited for copies until its user gave up.
That copy has the saved checkpoint, but its log is settled to 19.60, and the job has relied on 24.10. Those roll calls ran during the second in which the rank was fetched,
and settled its log on the holders alone: the new machine begins its own copy only when the rank starts. The rank had no outcomes in that second, but no disk that is left says so.
Two variations with drains held at all 40.

## 95dc7fa3

The check ran after late waits, held sends and the new collectives, on a host with a load of 200 to 600. No run had a wrong byte.

| Seed | Outcome |
| --- | --- |
| 351613: 118 faults, 299 restores, 40 moves | 17 of 18 histories held. **`bulk-by-launcher` broke P7 and P9:** it made one round in 75 s after the majority had been lost. The load may explain that, but nothing has shown it. `history.py --seed 351613 --share 2 3` repeats the run; a later build passed that once, with no stall over 5 s. |
| 373764, and 903410 with `--sync-determinants` | Held |

**Open, in the simulator.** With `merges_sends` off, seed 7 of `a_rank_that_loses_both_holders_in_a_pause_is_saved_again` reports that rank 0 runs in a paused job.
By the trace, the frozen rank is let run to its next safe point, so that it can be saved again. The checker of pauses makes no such exception. Which of the two is wrong has not been decided.

Held sends changed the programs of two fixed scenarios, `to_a_machine_for_good_whose_new_holders_have_its_log_and_whose_old_ones_have_its_checkpoint` and `waits_that_nobody_has_counted_end_as_before_only_because_replays_keep_to_their_turn`.
No promise broke, but they no longer reached the state that they assert. Each now makes its old assertions of its old program, and also runs with held sends. Nobody else has checked that change.

## From fe10345d to 3bf8427b

**No run had a wrong byte, lost saved work, took a survivor back unasked or heard a replaced process.** Up to four runs shared four cores, on a host with a load of 100 to 190. These are all that were made.
The three builds were of about fe10345d, 6e2d9957 (with the fixes of H903 and E1) and 3bf8427b.

[`gossip.py`](../tests/independent/gossip.py) is new. Its six ranks run on nine machines, whose disks, like the launcher's, lose unsynced writes. Each message depends on clocks, wildcards and polls,
and names the one before it. The ranks check memory of seven kinds in each round, and write two files through aggregators. Its checker passed stock MPICH, and noticed 14 of 14 forgeries that were made by hand.

| Build | Run | Seeds | Verdict |
| --- | --- | --- | --- |
| First | `gossip.py`: 57 faults, 97 restores | 983836, 107929, 525733; 560751 at 8 Mbit/s; 985981 and 649796 with three holders | Held, but for a false alarm under 649796 |
| First | `history.py`: 66 faults, 220 restores | 677779; 773560 with three holders; 908173 without syncing | Held |
| First | Ledgers; aimed | 753671; 468850 | Held; **a short job missed its 90 s** |
| Second | `gossip.py`: 49 faults, 93 restores | 21655, 620508, 784162; 42680 with syncing; 186307 with three holders | Held |
| Second | `history.py`: 35 faults, 100 restores | 929809 | Held |
| Third | `gossip.py`: 28 faults, 27 restores | 609630 with every fault; 170208 | Held |
| Third | `history.py`: 22 faults, 86 restores | 668900 | Held |
| Third | Aimed, halts, disks and archives, each on four cores | 468850 again, 796371, 607000, 603249 | Held |

- **The short job** took 177 s, of which it was paused for 98 s amid further faults, while four pools and stock MPICH shared the cores. It ended with 0 and a sound record, and so did the long job.
  With cores of their own, 25 short jobs kept the limit under that seed. That suggests load, but the build was another.
- **The false alarm** was P132. The check counted rounds by stdout, where an earlier restart had rightly printed four again. It now demands every byte that a record had before the `stop`.

Put to the test: P1 to P18, P20 to P26, P28 to P38, P40 to P42, P45, P51, P52, P57 to P59, P66, and P131 to P136. At least three restores were handed back.
Of P131 and P132, `--after`, `--time` and the order of several waiting jobs were not, nor was a burst with three holders, since each choice would have taken most seats.
Notices were by SIGTERM, with images of a few MB, and none ran out, though at 8 Mbit/s some drains took 27 of their 30 s. The order of transfers was not observed. `history.py` ran some of its workloads, without its controls.
P137, scale and security were not checked, and neither was any promise that is not named here.

## From 24245c8b to be9c8399

**No run had a wrong byte, lost saved work, took a survivor back unasked or heard a replaced process. One hung: [H910](bugs/h910-alarm-bars-deferred-replay.md), under `--checkpoint-in-memory`, which has since been fixed.**
Up to four runs shared four cores, on a host with a load of 45 to 230. These are all the recorded runs that were made. The builds were of 24245c8b, fccddd0a (with ticks) and be9c8399.

[`cruncher.py`](../tests/independent/cruncher.py) is new, and uses the disks of `gossip.py`, which lose unsynced writes. Two of its six ranks compute for seconds in eight ways, with messages under way,
and check their memory, vector and x87 registers, rounding mode and `errno` against closed forms. After each run that ended with 0, its checker noticed all of 13 forgeries, or of 10 where nothing is saved.
`history.py` passed stock MPICH and noticed 58 of 58, on the second build.

| Build | Run | Seeds | Faults | Verdict |
| --- | --- | --- | --- | --- |
| First | `cruncher.py`, twice | 668379 | 15 | A false alarm in both |
| First | With threads; in memory | 172401; 388231 | 14 | Held |
| Second | With ticks; with `--requeue` | 580827, 837463; 75076 | 22 | Held |
| Second | In memory | 57563 | 6 | **Hung (H910)** |
| Second | `gossip.py` with syncing; `history.py` in memory | 378478; 257648 | 18 | Held |
| Last | `cruncher.py`; with ticks; in memory; with `--requeue` | 426256; 374277; 778808; 523527 | 32 | Held |
| Last | The launcher's power is cut amid 12,600 new files in one folder | 139678 | 24 | Held, and no `attach` needed `--force` |
| Last | `gossip.py`; in memory | 463926; 771534 | 16 | Held |
| Last | `history.py`: `direct`, `windows`, `bulk` | 703161 | 21 | **`windows` was judged to break P9**; the others held |
| Last | `history.py`: `wild`, `spilled`, `mpiio`; `windows` with stale disks | 177868; 299946 | 16 | Held |

Two more runs gave no verdict, through faults of the new script that are mended: 700472 cut a machine that was off, and 469047 filled the folder that holds the disks.

- **The false alarm** was P21. Rank 0 printed half a line and then computed. The launcher takes that for a prompt, and lets other ranks print after 5 s. The second run kept its stdout, in which every byte came once.
  Stock MPICH mixes such lines too. Rank 0 now prints whole lines, and the rule is unchanged.
- **`windows` under 703161** halted, as [the documents allow](../docs/faults.md#when-a-machine-and-both-its-holders-come-back) for a job that syncs and lacks a rank's own disk, and said why.
  The script consents only if it has emptied that disk. Here it had put back an "old" copy, and the pool still counted the disk as away. That machine had been replaced 29 s before, so the copy was most likely its predecessor's.
  That was inferred at the time, and [shown later](#seed-703161).
- **Amid a computation** a rank went on in another process 22 times, in seven of the eight ways. The eighth is a reduction's callback. A program whose own `malloc` has a lock was saved and restored inside it, and was not entered again.
- **Machines were given up** 0.8 to 2.8 s after a pause or a cut, and 5.4 to 7.3 s after their event loop alone was stopped, with a patience of 2 s.
- **The summary is misleading (P64)** for a rank that is saved amid its computation: it booked 16.5 of 20 s as checkpoints, [as was known](saving-anywhere.md).

Put to the test on the last build: P1 to P7, P9, P10, P12 to P15, P21, P22, P24, P25, P28 to P35, P37, P38, P40 to P42, P45, P51, P59, P66, P68, P131 to P133, and P138 to P142.
**Only one deferred replay was completed, on the second build,** and that job hung later, so no checked output has followed one. Of P141 the timers' totals were not checked, and of P142 only losses under `--protect none`.
Images in those runs had about 14 MB at most, so large restores and resumed transfers were hardly exercised, and no move was dear enough for a batch. P143 to P147, scale and security were not checked, and neither was any promise that is not named here.

## From dcca5e22 on

**No run had a wrong byte, lost saved work, took a survivor back unasked or heard a replaced process. One script found a hang,** the twin of [H910](bugs/h910-alarm-bars-deferred-replay.md), which is fixed.
On the last build, 5a9ab6ad, every promise that was checked held through 125 faults. [H911](bugs/h911-poll-bars-deferred-replay.md) and the other open bugs still break promises, with programs that these runs do not have.

[`diffuser.py`](../tests/independent/diffuser.py) is new, and aims at what the last check had missed. Its disks lose unsynced writes. Its ranks write down each outcome that goes into their state,
so the checker computes every state, halo, sum and slice of memory again, without a second run. That checker passed stock MPICH, and noticed 25 of 25 forgeries after each run that ended.

A *fault* below is one scenario, such as the loss of a keeper or a storm of six power cuts. A *harm* is a further fault amid the deferred replay, transfer or move that it causes, or just after it.
Up to four runs shared three cores of a busy host, and on the last build eight runs shared sixteen. These are all the recorded runs, but for those under [seed 703161](#seed-703161).

| Build | Run | Seeds | Faults; harms | Verdict |
| --- | --- | --- | --- | --- |
| dcca5e22 | `deferred`, also with ticks, storms, and the usual faults | 203360, 141387, 102854, 223449, 704839, 429373, 313869 | 51; 22 | Held, through 102 deferred replays. Of the harms, 20 met a parked rank. |
| dcca5e22 | `large`, with 96 MB a rank | 823740, 286501 | 28; 24 | Held |
| dcca5e22 | `batches`, once in memory | 954288, 412350, 983581 | 15; 10 | Held, with 105 moves. Drains beside waiting guests took 7 to 9 s. |
| dcca5e22 | `ticks`; `timers` | 201334; 518584, 15422 | 27 | Held; a false alarm under 15422 |
| dcca5e22 | `commands`; `namesakes`; `slow` | 109633, 68311; 314112; 210980, 748626 | 16 | Held; false alarms under 314112 and 748626 |
| A first fix of H910 | `deferred` | 848543 | 8; 3 | Held, through 46 deferred replays |
| b3d23bce | `deferred`; `large`, with 64 MB; `ticks`; `gossip.py` | 814538; 843897; 508957; 171730 | 28; 6 | Held |
| b3d23bce | `namesakes` | 78413, 907530 | 22 | Held; a false alarm under 907530 |
| b3d23bce | `batches`; `commands`; `slow` | 575451; 163723; 783565 | 7; 1 | Held |
| b3d23bce | `cruncher.py` | 318304 | 17 | Held |
| About 271b1256 | `deferred` with ticks; `batches` | 467910; 474391 | 14; 10 | Held |
| About 12166848 | `deferred`; `ticks`; `batches`; `large`; `history.py` | 76218; 470547; 658835; 127425; 893491 | 38; 5 | Held |
| **5a9ab6ad** | `deferred`, also with ticks | 970416, 924558 | 13; 8 | Held, through 51 deferred replays. All harms met a parked rank. |
| **5a9ab6ad** | `large`, with 64 MB; `batches` | 125035; 268389 | 24; 11 | Held |
| **5a9ab6ad** | `ticks`; `timers`; `commands`; `namesakes`; `slow` | 123050; 343379; 404199; 571962; 318897 | 29 | Held |
| **5a9ab6ad** | `gossip.py`; `cruncher.py`; `history.py` | 730811; 463428; 245883 | 59 | Held |

Two more runs of `large` gave no verdict, through faults of the new script that are mended: 95998 awaited the end of an agent that it had restarted, and 54513 filled the folder that holds the disks.

- **The hang.** Under `--checkpoint-in-memory`, a restored rank that sleeps until a ticking clock advances could not be parked, so the job stayed `paused`. A script of its own showed that in 1 of 2 runs on dcca5e22, and in 4 of 4 with the first fix of H910.
  It held in one run without the option. `diffuser.py` with such a loop (704839, 313869) did not meet it. With the fix the script held in 5 runs of 5, one of them on the last build.
- **Timers** (P141) were off by at most 1.6 s in a job of 85 s, and by 1.5 s in one of 180 s, with ticks of 100 ms. That is within 2% of the job, but **up to 23% of the timer itself.**
  The script first took 2% of the 70 s that it had asked for, which was the alarm. It now takes the job's real length.
- **A slow link** (P144) of 2 Mbit/s made its machine leave, but only after 85, 40 and 66 s. At 1 Mbit/s with a longer queue, the machine was declared lost within 2 s and did not rejoin in 90 s, while the job went on without it.
  The script took that for a machine that stays. It now counts it as a fault that has not landed. Why the machine did not rejoin was not looked into.
- **The two alarms about namesakes** were the script's. It demanded `moved` before `drain` returns, though that event came 0.4 s later, and it then compared a name that it had itself changed.
- **Batches are inferred.** No event names one. In the run that was looked at, generations took 5.5 to 8.5 s, which makes moves dear by the rule, and the first move came up to 8 s after the replay. Where it came at once, the harm may have met no batch.

Put to the test on the last build: P1 to P7, P9, P10, P12 to P16, P21, P22, P25, P28 to P35, P37, P38, P40 to P42, P45, P59, P66, P68, P131 to P133, P138 to P141, P143 to P146, and the namesakes of P147.
Five tries there caused no deferred replay within 20 s, and are not counted. `history.py` ran four of its workloads, without its controls.

These were not exercised by a recorded job:

- **Scale** (P100) and security. No job had over nine machines or 20 ranks, and no image had over about 100 MB.
- **Under `--checkpoint-in-memory`,** a disk that is destroyed or full amid a deferred replay, images of over 16 MB, and too little memory (P150).
- **Of P143 to P147,** copies that spread again, a slow disk, a name that does not resolve, a memory limit and a path with a space. Scripts with fixed faults held for all of those but the disk: the first on dcca5e22, and the others on the last build too.
- P142, P148, P149, and any promise that is not named here.

### Seed 703161

**The script was wrong, and the product was right.** The seed raised the same alarm again, with the script unchanged: at most 21 s after a machine had been replaced by a new one, the script deleted its disk and put back an "old" copy.
Another run of that seed took another course. The script did not record whose copy it was, so each case was then forced, in a job that syncs, with a power cut to a rank's machine and both holders.

| The rank's machine returns with | The job | The old script |
| --- | --- | --- |
| An old copy of its own disk | Halts, and names no disk as away. The launcher exits with 69. | Consents, and all holds. |
| A copy of its predecessor's disk | Halts, with the same words as under 703161, and names the machine as away. The launcher stays. After a consent the record is sound. | Reports P9. |
| The same, and after 75 s with its true disk | **Goes on by itself** within 4 s, with no general rollback and a sound record. | |

So the disk that the job awaited was really away, and was worth the wait, as P17 says. The script now notes that it has destroyed that disk, as it does when it empties one. Both forced cases then hold.

## Not covered

`make promise-check` gives no verdict on the promises below. Its power cuts kill processes and keep their unsynced writes; only `gossip.py`, `cruncher.py`, `diffuser.py` and the scripts in `tests/bugs/power` drop those. Votes are not
recorded (P8), and P4 is checked for ranks that the pool has not declared lost.

| Promises | Are put to the test by |
| --- | --- |
| P17, P18, P20, P44, P47, P55 | `make independent-check`, and tests |
| P19, P38, P39, P43, P46, P48 to P50, P53, P56, P59 to P64, P70 to P87 | Tests in `make test` alone, with fixed faults |
| P54 | A test of a pool that starts with two machines. None shrinks to two and compares the output. |
| P58 under `attach` | The script of [L41](bugs/l41-attach-and-stdin.md) |
| P65 | `make portability-check`, which was not run. A test checks the versions of glibc that are asked for. |

## Format 8, before the fixes of H960 to H965

Somebody who wrote none of the code recorded 67 jobs with a new program and checker: 8.7 million messages, 499 lost machines, 1,476 restores and 827 moves, on pools of 3 to 9 machines.
The faults included power cuts, old and empty disks, splits and notices. No message was wrong, and no saved work was lost. Of 164 promises, 55 held and 103 were not tested.
P1, P7, P9, P15, P21 and P119 were broken, by [H960](bugs/h960-tracers-log-bars-restore.md), [H961](bugs/h961-shutdown-cuts-job-short.md), [H964](bugs/h964-idle-voters-leave-early.md) and [H965](bugs/h965-voters-leave-amid-short-cut.md). No time limit was judged.
