# A projection to 40 TB

Everything here comes from `holdfast plan` (`crates/cli/src/forecast.rs`). **None of it is a measurement,** apart from the
calibration, and the model has not been checked against a run that it was not calibrated on.

## The model

Calibrated on 12 real one-core machines with TLS, each with 16 ranks of 20.5 MB:

| Measured | Taken to mean |
| --- | --- |
| A checkpoint costs the job 8.5 s, and is saved after 15 s | 39 MB/s a core; later if two copies do not fit the network |
| Detection takes 1.0 s | the same at any size |
| Restoring takes 2.4 s | 68 MB/s a core of each holder, or the network's rate |
| Replay is 6.5 times real speed over 13 machines | half of the ranks a core, and 1 if a rank owns its core |
| Moving guests home and repairs cost 6 s | 55 MB/s a core |

Goodput is `(1 - cost / interval) x exp(-stall / gap)`, and a stall replays half an interval plus the time to save.
A notice that is long enough turns a loss into a move and a repair; 10% of losses still come without. *Global* is Daly's
formula for the same checkpoints and notices, with every rank rolled back, which is kinder than a shared file system.

It leaves out the cost of logging, start-up, generations that a loss breaks off, and all that grows with the job's size
(`scale.md`). Those make it optimistic. It takes the rates to grow in proportion to the cores, which nobody has measured.

**Prediction for the main job** on 256 machines, with a loss every 70 s: goodput 0.74, charged 0.72, at an interval of
2 minutes, and 16 s lost to each loss. The target is 0.90; at this interval that needs checkpoints and the aftermath of a
loss to be several times cheaper.

    holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 20M

## 2,000 machines, each with 20 GB and 200 MB/s of halos; a loss every 70 s; a rank a core

    holdfast plan --machines 2000 --cores 64 --state 19073M --halo-rate 191M --network 25 --notice 30s

Projected goodput, with that of global rollback in brackets:

| Cores a machine | Gbit/s | No notice | 30 s notice | 120 s notice |
| --- | --- | --- | --- | --- |
| 8 | 10, 25 or 100 | 0.17 (0.07) | 0.17 (0.07) | 0.24 (0.20) |
| 64 | 10 | 0.42 (0.30) | 0.63 (0.61) | 0.63 (0.61) |
| 64 | 25 | 0.52 (0.49) | 0.73 (0.72) | 0.73 (0.72) |
| 64 | 100 | 0.54 (0.52) | 0.75 (0.74) | 0.75 (0.74) |

With 8 cores the network does not matter: a checkpoint costs 65 s of processor, and the log would need 76 GB a machine.
With 64 it costs 8 s, and the log 13 to 36 GB. Either way 7 spares do, and 20 machines lost at once end the job with a
chance of 0.17%.

**When a rank owns its core, logging gains little over global rollback.** One machine replays at real speed while all
others wait, which takes as long as if all of them replayed.

## What would raise it

1. **Several ranks a core,** so that a lost machine's work can be spread. The model gives 0.62 with 4 and 0.73 with 16 (64
   cores, 25 Gbit/s, no notice), in place of 0.52. It needs no change to the runtime, but smaller tiles have more halo.
2. **Cheaper copies.** 39 MB/s a core is far below what memory can do. Holders that keep copies in memory, no encryption
   of bulk data, or a parity block in place of the second copy would shorten the interval, and so the replay.
3. **Moves and repairs that cost the job nothing.** With notice these are nearly all of the loss. A holder that takes over
   the ranks it holds has their images already.
4. **Copying before the halt,** for programs that do not rewrite all of their state at every step.
