# Large ranks with a core each, and the cloud's notice

**All three targets are missed.** Without notice and with 30 s of it, `heavy` should have 0.78 and 0.92. It has 0.71 to 0.79 and 0.78 to 0.79 where the disk keeps up, and less where
fifteen machines share one. MITgcm has 0.78 for 0.80. Two leads are neither built nor refuted for a slow disk or network; [see below](#the-leads).

## Where the time goes

One run each, with default settings. Every output was identical to the unprotected run's. No run has the 25 losses of a headline figure.
*Pace* is what the quiet steps lose against the unprotected run: stock MPICH over shared memory for `heavy`, and `--protect none` for MITgcm.

| Run | Losses (with ranks) | Seconds | Goodput | Pace | Checkpoints | Stalls | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A. `heavy`, 6 machines of 1 core, silent | 4 (2) | 507 | 0.79 | 54 | 25 | 28 | |
| B. The same, another seed | 11 (6) | 584 | 0.71 | 61 | 24 | 87 | |
| C. The same, with notice | 9 (7) | 529 | 0.78 | 88 | 16 | 0 | 11 |
| D. 3 machines of 2 cores, with notice | 11 | 523 | 0.79 | 60 | 30 | 0 | 22 |
| E. 10 machines of 2 cores on one slow disk, silent | 2 (2) | 161 | 0.58 | 14 | 14 | 39 | |
| F. MITgcm on real machines, silent | 8 (6) | 504 | 0.78 | 56 | 40 | 17 | |
| G. The same, longer, and with the last of the decisions on the interval | 10 (7) | 757 | **0.78** | 97 | 50 | 21 | |

A to D had a quiet 8-core EPYC whose disk takes 4 GB/s. It has room for only one or two spares, so replacements came after 15 s, and 1 s in D.
Quiet steps take 1.12 to 1.20 times MPICH's best there, and `--protect none` up to 1.24, since most halos cross TCP and the cipher; **so the pace rules out 0.92 whatever a drain costs.**
A drain itself costs 1.5 to 2 s, and none of those 20 failed. A checkpoint costs 1.0 s.

A silent loss takes 0.4 s to detect, 0.9 s to restore, and the rest to replay, at 1.15 times real speed on that machine and 1.4 to 1.5 on 32 cores.
With those costs and a loss in 91 s, Young's interval is 15 s, and the runtime chose 17 to 19 in run B.

MITgcm ran 32 ranks on 8 real machines of 4 cores and 5 spares, behind a tunnel, with replacements after 180 s. It is the baroclinic gyre on 496 x 248 x 30 points with steps
of 30 s, and 55 MB a rank. **The tunnel's latency sets its pace,** so a replay, which waits for no network, runs about seven times as fast, and no stall took over 5.7 s. On a fast network
it would behave more like `heavy`. The seed was drawn until its tenth loss fell near 700 s. There was no false alarm.
The one unprotected run came afterwards and took 589 s; its pace drifted between 3.2 and 5.5 steps a second, so the pace and the goodput are not firm. G's 2,766 files and all monitor lines were
the same as that run's. F is set against its first 1,900 steps, and only rank 0's monitor lines were compared.

## The regression

Saves of `heavy` on one host had gone from 4 s to 17-20 s. No run hung. A generation is 10.8 GB, and that host's disk took 1.5 GB/s at best, against 2 to 3 on the earlier one;
logs took 0.25 to 0.4 GB/s of it. At dcc7773, with and without `--log-disk 0`, the first save took 12.8 and 8.6 s, and a restore 5.5 and 1.7 s.

## Decisions

- **Ranks with a core each keep their logs in memory,** up to five times their images, and ten while a checkpoint is saved. Their intervals are short, so the same pages are
  used again. The limit grows by 16 MiB a second and core, so that a short job pays for few fresh pages.
- **The interval counts running time only.** A generation in a stall of 15 s used to be followed by another 3 s after the job had resumed.
- **A slow replay sends no survivor's log alone.** A rank went alone after two intervals, which one such replay can outlast. With more log than image it now waits for five.
  This was found by reading, and not seen in a run.
- **All machines give way to a restore,** which reads one block at a time. Not measured by itself.
- **A spare touches memory for the images and for the processes.** 280 MB of fresh huge pages take a virtual machine 0.6 to 0.76 s, and 0.03 s if they have just been freed.
  A restore fell from 1.25-1.81 s to 0.88-1.01 s, on a shared host.
- **A spare's repairs do not wait for idle time.** It hears no roll call, so it never learnt of the haste. A drained machine left 12 s after its ranks, and now does after 1 s.
- **A leaving rank takes a long log along if a checkpoint would be slower.** On the slow disk the checkpoint that was to trim it took 23 s, and the notice ran out. **This is not shown to cure that:** see the appendix.
- **Measured replays soon outweigh the guess** that a rank with a core replays at real speed. MITgcm's interval rose from 10 s to 10-23 s. **That is still half of its optimum:** the root of
  the tree forgets the speed when it is lost, and a generation under 2 s is costed by the agent's processor time, which misses the tunnel's. It costs about 0.02.
- **Transfers do not wait for idle time where ranks have a core each,** and **a replay orders a generation from a quarter of the interval on.**
- **A drain goes on for 120 s.** On a dear network its destination first fetches the saved checkpoint, while the rank runs, and repairs keep off that path. The rank
  then stands still only for [the pages that differ](delta-transfer.md). A machine that dies meanwhile is an ordinary loss (`tests/system/large_ranks.rs`).

## The leads

| Lead | Verdict |
| --- | --- |
| A replay that waits for nobody | Holds. In a profile of a replay the rank had 92% of its core. |
| Only changed pages travel | Built. In run G the machines sent 87 GiB more than unprotected, restores included, for 177 GiB of copies. Compression's part in that was not measured. |
| Restore where the image lies | Refuted for these machines. The fetch takes 0.35 s of a stall of 14 s, and the move afterwards would cost 1.5 s. At 20 GB and 25 Gbit/s it could save 6 s a loss, if the disk is faster than the network. |
| Restore from a copy that is not saved yet | Refuted where a save takes 1.1 s, since that is all that it can gain: 0.01. **Not built** for slow saves, where one copy first would gain about 0.03 on the shared disk and 0.06 at 40 TB. |
| A spare that catches up while the leaving machine runs on | Refuted for these machines: moves cost 0.02 to 0.04 in all, and it would send the same bytes. **Not built** for 40 TB, where the halt is 6.4 s. At 1.15 times real speed it would make up about 3 s of that within the notice. |

The unsaved copy is harder than it looks. A rank that starts from it never writes again what it sent since the saved one, and a receiver that is lost next needs those bytes. So either the copy
carries that log, which for `heavy` is larger than the image after 10 s, or the rank must wait until its receivers are saved.

## What I had wrong

- That all of the slow saves were the logs' doing. Without them that disk still needs 7 to 12 s, and the job then loses 4 to 6 s to a checkpoint, probably since machines work at different moments.
- That early spilling took all logs. What is sent directly is spilled only near the budget.

## Appendix: commands and earlier runs

    bench/run goodput --profile heavy --cores-each 1 --machines 6 --spares 2 --replace-after 15 --steps 1248 --timing-steps 30 --seed 2953598108   # A; B has 3148853301
    bench/run goodput --profile heavy --cores-each 1 --machines 6 --spares 2 --replace-after 15 --steps 1090 --timing-steps 30 --seed 1725681311 --notice 30   # C
    bench/run goodput --profile heavy --cores-each 2 --machines 3 --spares 1 --replace-after 1 --steps 1090 --timing-steps 60 --seed 3477866135 --notice 30   # D
    bench/run goodput --profile heavy --cores-each 2 --machines 10 --spares 5 --steps 190 --timing-steps 6 --seed 87 [--notice 30]   # E

Seed 87 was chosen for having two losses in so short a run. At fa51e5b, with 130 steps and the faster disk, it gave 0.63, and 0.72 with notice.
Run E with notice, before a leaving rank could take a long log along, took 128 s (0.74), of which 19 s replayed the machine whose notice had run out.
A to G were run before that change, and before logs stayed in memory during a save. The one run of E with notice after both was cut off at 290 s and left no output. With its
unprotected runs it should have taken about 270 s, so it may only have been slow, but a hang is not ruled out.
