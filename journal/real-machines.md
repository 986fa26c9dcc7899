# Real machines

**One short run on 64 machines gave a goodput of 0.66, well below the target of 0.90.** It had three losses, so it is no
headline figure. Machines could not be had for most of the time that was set aside, and these runs were **not made**:

- 64 machines through ten losses or more, and 256 machines at all.
- Saving alone, saving at scattered moments, restarting together and `--protect global`, against the default (1826cbc).

[The commands for a large pool](../docs/thousand-machines.md) take addresses as arguments.

## 64 machines and 6 spares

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
