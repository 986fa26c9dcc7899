# A projection to 40 TB

Everything here comes from `holdfast plan` (`crates/cli/src/commands/plan/forecast.rs`). **None of it is a measurement,** apart from the
calibrations and their checks.

## The model

It has two calibrations, both with TLS on one-core machines of 16 ranks and 328 MB. One number would not do, since a
checkpoint costs ten times as much on the second kind.

| Measured | Cheap network: [24 machines on one host](goodput.md) | `--dear-network`: [64 real machines](idle-time.md) behind a tunnel |
| --- | --- | --- |
| A checkpoint costs the job; is saved after | 1.2 s; 10 s, with one disk for all | 11.5 s; 12.1 s |
| Detection and fencing | 0.45 s | 0.45 s |
| Restoring | 0.31 s | 0.9 s |
| Replay, over real speed | 16 | 13.3 |
| Moves and repairs cost the job | 0.6 s | 1.5 s |
| The pace of quiet steps, against unprotected ones | 0.98, from an earlier run; the latest gave 0.90 | 0.95, from earlier runs |

Goodput is `pace x (1 - cost / interval) x exp(-stall / gap)`, and a stall replays half an interval plus the time to save.
A notice that is long enough turns a loss into a move and a repair; 10% of losses still come without. *Global* is Daly's
formula for the same checkpoints and notices, with every rank rolled back, which is kinder than a shared file system.

Ranks with a core each ([measured here](large-ranks.md)) are saved in 1.1 times the checkpoint's cost, unless the disk (`--disk-rate`) or the network is slower. They arrive on a
spare at 300 MB/s a core, and replay faster only by what they used to wait (`--waiting`). A slow disk costs the job 0.3 of its time.

It leaves out start-up, generations that a loss breaks off or a full log brings forward, and all that grows with the job's size
(`scale.md`). It takes the rates to grow in proportion to the cores, which nobody has measured.

## How well it has done

| Calibrated on | Run | Predicted | Measured |
| --- | --- | --- | --- |
| 12 real machines, with no term for logging | 64 machines | 0.74 | 0.66 |
| 21 real machines | 64 machines, a loss in 113 s; in 48 s | 0.79; 0.68 | 0.81; 0.68 |
| Two short runs on 64 | 64 machines, a loss in 56 s | 0.76 | 0.69 |
| The long run on one host | That same run | 0.90 | 0.81 |
| The same | One host, a loss in 16 s | 0.80 | 0.80 |

All but the first were worked out afterwards, for the rate of losses that came. The aim is an error of 0.03, and **two of the latest three
miss it.** In both, quiet steps were a tenth slower than the fastest short unprotected run, which the model does not foresee.

**The prediction for 256 machines,** written down before they were run: goodput **0.78** (charged 0.76), with 8.6 s lost to each loss.
They [gave 0.785](real-machines.md) (charged 0.778), an error of under 0.01 and of 0.02. That is partly luck: losses came every 50 s, for which the model
says 0.75, and it knows nothing of [loans](relief.md). For the same commit on 64 machines it says 0.78 against 0.80, and on one host 0.90 against 0.83.

    holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 9M --dear-network

### A rank a core

The runs are those of [large ranks](large-ranks.md#where-the-time-goes). *Beforehand* was worked out from short runs on a shared host, for a loss with ranks every 87 to 91 s and an assumed pace.
*Fitted* is the present model, given each run's own pace (`--logging-cost`) and rate of losses with ranks, and with notice its interval.

| Run | Measured | Beforehand | Fitted |
| --- | --- | --- | --- |
| A; B. `heavy`, silent | 0.79; 0.71 | 0.80 | 0.81; 0.74 |
| C; D. With notice | 0.78; 0.79 | 0.90; none | 0.78; 0.82 |
| E. One slow disk, silent | 0.58 | 0.76 | 0.57 |
| F; G. MITgcm | 0.78; 0.78 | 0.81; 0.88 | 0.81; 0.80 |

The fits are within 0.04, **but most predictions were not.** (G's already had F's costs, all but the pace.) They took the pace for better than it was, and knew nothing of what a slow disk costs; that constant comes from run E alone.

    holdfast plan --machines 6 --cores 1 --state 284M --halo-rate 40M --loss-gap 97s --logging-cost 14   # B
    holdfast plan --machines 8 --cores 4 --state 210M --halo-rate 10M --changed 42 --dear-network --loss-gap 108s --waiting 85 --logging-cost 16   # G

## 2,000 machines, each with 20 GB and 200 MB/s of halos; a loss every 70 s; 64 cores

    holdfast plan --machines 2000 --cores 64 --state 19073M --halo-rate 191M --network 25 [--notice 30s]

Projected goodput, with that of global rollback in brackets. One loss in ten comes without its notice, the disks are taken to keep up, and logging to cost 2%.

| | No notice (target 0.80) | 30 s notice (target 0.92) |
| --- | --- | --- |
| **A rank a core, 25 Gbit/s** | **0.64** (0.63) | **0.83** (0.84) |
| The same, if 42% of the pages change, as in MITgcm | 0.70 (0.70) | 0.84 (0.85) |
| A rank a core, 100 Gbit/s | 0.77 (0.78) | 0.90 (0.91) |
| Four ranks a core, 25 Gbit/s | 0.82 (0.66) | 0.94 (0.92) |

**Both targets are missed.** A silent loss costs 23 s: 6.4 s to restore, and the replay of half an interval and of the 13.7 s that two copies take. A drain halts the job for 6.4 s.

**When a rank owns its core, logging gains little over global rollback.** One machine replays at about real speed while all
others wait, which takes as long as if all of them replayed.

## What would raise it

1. **Several ranks a core,** so that a lost machine's work can be spread. It needs no change to the runtime, but smaller tiles have more halo, which the table leaves out.
2. **Fewer bytes.** A parity block in place of the second copy would nearly halve the time to save, but is not what promise 3 says.
3. **[Three leads](large-ranks.md#the-leads)** that gain nothing on the machines that were measured, and are not built.
