# What the fixes cost an undisturbed job

Each figure is the median of three runs, which alternated with dcc7773 on one idle host of 32 cores. Nothing was tuned.

    bench/run undisturbed --profile fine --compare log --repeats 1 --steps 1600
    bench/run undisturbed --profile main --machines 4 --compare log --repeats 1 --steps 70 --run-options '--checkpoint-every 15s'

| Profile | dcc7773 | 7430cf1 | Ratio | Checkpoints of each rank |
| --- | --- | --- | --- | --- |
| `fine` | 35.8 s (35.6 to 35.9) | 37.3 s (37.2 to 38.1) | 1.04 | 7 or 8 |
| `main` on four machines | 40.5 s (39.3 to 49.0) | 44.8 s (43.3 to 46.9) | 1.11, within the first range | 2 |

At 0e4cb30, before machines kept [copies of their own ranks](bugs/s11-last-checkpoint.md#the-restart), the ratios were 1.01 and 0.98, with other options.

**What failed.** `main` on its 24 machines, which shared one disk, with a checkpoint every 20 s. dcc7773 ended once, in 157 s with three false alarms, and then stalled.
7430cf1 had not ended after the 170 s that it was given, and next could not found its pool. The last runs found the disk full, perhaps of what those had left. So there is no ratio at that size.

## At ca2202e

The same commands, in three alternating runs on a quiet computer of 32 cores. Both medians lie within the range of dcc7773, so neither difference is established.

| Profile | dcc7773, median (range) | ca2202e | Ratio |
| --- | --- | --- | --- |
| `fine` | 34.28 s (33.76 to 36.05) | 35.61 s (35.51 to 35.64) | 1.04 |
| `main` on four machines | 42.39 s (40.52 to 42.91) | 42.36 s (39.93 to 43.47) | 1.00 |

The fastest run of `main` at ca2202e saved one checkpoint of each rank, and the other five runs two.

## At 7a2bc21

The same commands, in three alternating runs without a warm-up, on 32 cores. The host disturbed the first pair of `fine`; in the other two, 7a2bc21 was slower by 1.4% and 4.2%.
The pairs of `main` have the ratios 0.94, 1.02 and 1.17, so they neither show nor exclude a cost of some percent.

| Profile | dcc7773, median (range) | 7a2bc21 | Ratio |
| --- | --- | --- | --- |
| `fine` | 35.11 s (34.25 to 61.50) | 35.68 s (35.60 to 38.98) | 1.02 |
| `main` on four machines | 41.04 s (40.64 to 46.74) | 44.00 s (42.00 to 47.75) | 1.07 |

## At 0045eee6

The same commands, in three alternating runs without a warm-up, on 32 cores. Both medians lie within the range of dcc7773. The pairs have the ratios 0.97, 1.04 and 1.09 for `fine`, and 0.96, 1.12 and 0.99 for `main`,
so they neither show nor exclude a cost of some percent. The median of `fine` has been higher by 2% to 4% in each of these four tables. Later fixes were not measured.

| Profile | dcc7773, median (range) | 0045eee6 | Ratio |
| --- | --- | --- | --- |
| `fine` | 37.42 s (37.28 to 39.41) | 38.60 s (38.34 to 40.77) | 1.03 |
| `main` on four machines | 43.20 s (39.96 to 43.83) | 43.26 s (41.67 to 44.76) | 1.00 |

In `fine`, dcc7773 saved 8 or 9 checkpoints of each rank, and 0045eee6 saved 8. In `main` both saved two. No run had a false alarm.

## The rules against wrong answers

f0bf633c against d08248d0, alternately, on a quiet 32-core EPYC virtual machine, by `bench/run undisturbed --profile P --steps N --repeats 1 --compare log`. Seconds of stepping, in order:

| | f0bf633c | d08248d0 | Ratio of medians |
| --- | --- | --- | --- |
| `fine`, 200 steps | 4.75, 4.76, 4.70 | 5.20, 4.77, 4.64 | 1.00 |
| `heavy`, 15 steps | 10.09, 9.48, 9.49 | 12.38, 9.24, 9.68 | 1.02 |
| `main`, 15 steps | 14.62, 12.72, 12.97 | 12.92, 12.85, 13.21 | 1.00 |

All are within the spread, so the seccomp filter, the 64-bit checksums and the deferring of signals cost a plain solver nothing that shows. Only `fine` took a checkpoint.
Files were not timed. Bulk writes now pass through the launcher, and each change by a command or child meets a supervisor.

**An image is 36 KiB larger,** of 12.3 MiB. That broke the bound on disk in `budget.rs`, a round 384 MiB, of which f0bf633c used 383 with 16 images, plus the eight images of own copies that are now required. It now bounds the parts:
24 images of at most 12.5 MiB, the logs' 64 MiB, and 126 MiB for etcd and records, where the round figure had left those 124.

## Since 36260a08

36260a08 against 84f9cd24, alternately, on a quiet 32-core EPYC virtual machine, on local pools. Seconds of wall time, in order:

| | 36260a08 | 84f9cd24 | Ratio of medians |
| --- | --- | --- | --- |
| `run -n 16 --machines 4 --checkpoint-every 5s ocean --profile small --steps 8000` | 19.06, 15.25, 15.28 | 18.62, 14.95, 16.23 | 1.06 |
| The same under `chaos --faults destroy --every 5s --seed 1` (and the machines lost) | 28.77 (4), 19.69 (2), 19.90 (2) | 23.55 (3), 18.86 (2), 23.31 (3) | 1.17 |
| Four ranks each write, rename and `stat` 500 small files, with a barrier after every ten | 1.67, 1.58, 1.57 | 1.65, 1.70, 1.81 | 1.08 |

The solver's differences are within the spread, and all twelve of its runs printed the same bytes. A longer run meets more losses, which widens the second ratio.
Only the files' median lies outside the old range. Children, commands and archives, where the fixes cost most, were not timed.

The same at a48d76b6, with two more jobs. All twelve runs of the solver printed the same bytes.

| | 36260a08 | a48d76b6 | Ratio of medians |
| --- | --- | --- | --- |
| The solver | 18.04, 16.66, 17.30 | 17.64, 17.19, 18.52 | 1.02 |
| With losses | 24.27 (3), 31.09 (5), 23.00 (3) | 23.40 (3), 25.03 (3), 24.77 (3) | 1.02 |
| Small files | 1.89, 1.50, 1.65 | 1.67, 1.76, 2.02 | 1.07 |
| Four ranks each append a line by `system()`, 50 times | 2.78, 2.31, 2.34 | 3.10, 3.03, 3.41 | 1.32 |
| They each read a line by `popen`, 50 times | 1.85, 1.85, 2.15 | 2.05, 2.20, 2.36 | 1.19 |

Only the last two medians lie outside the old range. Archives were not timed.

## The rules of format 7

da218ec9 against 9159cd75, alternately. The seconds are the whole job's.

    bench/run undisturbed --profile main --compare log --repeats 1 --steps N --run-options '--checkpoint-every 8s'

| Host | da218ec9 | Its false alarms | 9159cd75 | Its false alarms |
| --- | --- | --- | --- | --- |
| An idle one with 32 cores; 30 steps | 54.3, 50.5, 40.9 | 0, 0, 0 | 50.0, 47.7, 37.8 | 0, 0, 0 |
| Another, whose cores waited 24 to 169 s in all for their host, and which saved under one checkpoint a rank; 22 steps | 58.4, 38.6, 38.0 | 1, 0, 0 | 39.3, 49.1, 51.3 | 0, 7, 5 |

**So a cost cannot be excluded where a host is short of time.** The order of transfers and its window are the first suspects.

Only one pair of three ended in time under losses, on a host of the second kind: `bench/run goodput --spares 6 --steps 80 --timing-steps 3 --seed 8000 --loss-gap 25 --replace-after 60`.
With four losses da218ec9 took 99.2 s, with one false alarm, and 9159cd75 took 117.9 s, with none. They put 12.7 and 27.1 s down to checkpoints. Both outputs were right.
