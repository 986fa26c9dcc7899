# A projection to 40 TB

Everything here comes from `holdfast plan` (`crates/cli/src/forecast.rs`). **None of it is a measurement,** apart from the
calibration and its checks.

## The model

Calibrated on four runs on 21 real one-core machines with TLS, each with 16 ranks of 20.5 MB (`real-machines.md`):

| Measured | Taken to mean |
| --- | --- |
| A checkpoint costs the job 10.5 s, and is saved after 15.5 s | 31 MB/s a core; later if two copies do not fit the network |
| Detection and fencing take 0.45 s | the same at any size |
| Restoring takes 1.2 s | 137 MB/s a core of each holder, or the network's rate |
| Replay is 9.6 times real speed | 0.6 of the ranks a core, and 1 if a rank owns its core |
| Moves take 7 s; with their logs and the repairs they cost about 4.3 s | 47 and 76 MB/s a core |
| Quiet steps take 5% longer than unprotected ones | the same for any halo rate |

Goodput is `0.95 x (1 - cost / interval) x exp(-stall / gap)`, and a stall replays half an interval plus the time to save.
A notice that is long enough turns a loss into a move and a repair; 10% of losses still come without. *Global* is Daly's
formula for the same checkpoints and notices, with every rank rolled back, which is kinder than a shared file system.

It leaves out start-up, generations that a loss breaks off or brings forward, and all that grows with the job's size
(`scale.md`). It takes the rates to grow in proportion to the cores, which nobody has measured. And those machines' network
is a tunnel that costs a core 4 ms a MB at each end, several times what a network card does, so the rates are gloomy.

The first calibration, on 12 machines, had no term for logging. It predicted 0.74 for a run on 64 that gave 0.66.

**Prediction for the main job,** written before any run of this version on more than 21 machines: with a loss every 70 s,
goodput **0.73** on 64 machines and on 256 (charged 0.66 and 0.72), at an interval of 2 minutes, with 12.7 s lost to each
loss. At one loss in 90 s it is 0.76.

    holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 9M

**Calibrated again** after transfers became hasty (`idle-time.md`), on two short runs of 64 machines, and written down before any
run on more: goodput **0.78** on 256 machines (charged 0.76), with 8.6 s lost to each loss.

    holdfast plan --machines 256 --ranks-a-core 16 --state 313M --halo-rate 9M --dear-network

## 2,000 machines, each with 20 GB and 200 MB/s of halos; a loss every 70 s; a rank a core

    holdfast plan --machines 2000 --cores 64 --state 19073M --halo-rate 191M --network 25 --notice 30s

Projected goodput, with that of global rollback in brackets:

| Cores a machine | Gbit/s | No notice | 30 s notice | 120 s notice |
| --- | --- | --- | --- | --- |
| 8 | 10, 25 or 100 | 0.18 to 0.19 (0.07) | the same | 0.23 (0.18) |
| 64 | 10 | 0.40 (0.29) | 0.60 (0.61) | 0.60 (0.61) |
| 64 | 25 | 0.49 (0.47) | 0.70 (0.72) | 0.70 (0.72) |
| 64 | 100 | 0.52 (0.50) | 0.70 (0.72) | 0.70 (0.72) |

With 8 cores the network does not matter: a checkpoint costs 80 s of processor, and the log would need 82 GB a machine.
With 64 it costs 10 s, and the log 15 to 21 GB without notice. Either way 7 spares do, and 20 machines lost at once end the
job with a chance of 0.17%.

**When a rank owns its core, logging gains little over global rollback.** One machine replays at real speed while all
others wait, which takes as long as if all of them replayed.

## What would raise it

1. **Several ranks a core,** so that a lost machine's work can be spread. The model gives 0.61 with 4 and 0.72 with 16 (64
   cores, 25 Gbit/s, no notice), in place of 0.49. It needs no change to the runtime, but smaller tiles have more halo.
2. **Cheaper copies.** 31 MB/s a core is far below what memory can do. Holders that keep copies in memory, no encryption
   of bulk data, or a parity block in place of the second copy would shorten the interval, and so the replay.
3. **Moves and repairs that cost the job nothing.** With notice these are nearly all of the loss. A holder that takes over
   the ranks it holds has their images already.
4. **Copying before the halt,** for programs that do not rewrite all of their state at every step.
