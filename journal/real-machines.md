# Real machines

**Goodput has not been measured on 64 or 256 real machines.** The machines were not to be had. Requests for 229, 71, 17
and 21 were each refused over half an hour, and three of eight cores were granted. No figure in this repository for a pool
of that size comes from real machines.

| Planned | Outcome |
| --- | --- |
| The main job on 64 machines and 6 spares, with at least 10 losses | Not run |
| The same on 256 machines and 5 spares | Not run |
| Saving alone, saving at scattered moments, restarting together and `--protect global`, against the default, on five pools of 16 with the same losses (1826cbc) | Not run |
| The independent check on a pool of 16, after the last fixes | Not run. Its [earlier runs](independent-check.md#real-machines) on 18 to 22 machines are of earlier commits. |

For whoever runs them, this is what `holdfast plan --ranks-a-core 16 --state 313M --halo-rate 20M` predicts at 3da0137,
with its constants as [calibrated on twelve machines](projection.md) and on nothing larger. It is below the target of 0.90.

| Machines | Goodput | Charged | With global rollback | Stall per loss |
| --- | --- | --- | --- | --- |
| 64 | 0.74 | 0.66 | 0.51 | 16.2 s |
| 256 | 0.74 | 0.72 | 0.51 | 16.2 s |

[The commands for a large pool](../docs/thousand-machines.md) take addresses as arguments.

## What the three machines did

They were virtual machines with eight AMD EPYC cores and 32 GB each, joined by tunnels.

- [The independent check](independent-check.md#repeated-after-the-last-fixes), three times, in namespaces on one of them. It held.
- [A million seeds of the simulator](simulator.md#a-million-seeds). Four failed.
