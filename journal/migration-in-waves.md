# Migrating with a checkpoint wave

**The problem.** On real one-core machines, migrations cost as much as checkpoints: 80 s of 298 lost in `main`, and 57 of 187 in `deep`. After a replay,
16 displaced ranks must go to a spare, which takes 4 s to receive their images. A suspended rank stops a tightly coupled job, so
all other machines idle meanwhile. Just before, the same job had stood nearly still for 10 s in a checkpoint wave, in which the spare had sent nothing.

## Options

| Option | Commit | Migrations cost | Verdict |
| --- | --- | --- | --- |
| One rank at a time, [each when it would wait anyway](moves.md) | 671d5ad | 3.2 s a loss on 64 machines, 3.4 on 32 | Still used where waves hide in idle time, and for drains. |
| During the next loss's stall | Not built | By then a machine's ranks have 0.5 to 1 GB of sender log, which takes longer than the stall. | Refuted by the measured 4.7 ms a megabyte received. |
| During the wave, with the log | Not built | The spare would receive the logs, and then send both copies of the new checkpoint. | The same. |
| **Suspended at the wave's snapshot, and handed over at the commit** | 507da5e | 0.4 s a loss on 64 machines | Chosen, where a wave stops the job anyway. |

The destination prefetches the very image that the replicas fetch. The commit trims the sender log, so the handover has next to nothing left to carry, and
one entry in the cluster log moves all 16. Balancing is planned just before the wave, so its migrations are free too.

## What it gives up

The design says that no rank waits for another's snapshot. A migrating rank now does, but only for as long as a wave has lately cost, and for three times that
once all snapshots are taken. Then it runs on, and migrates in the old way after the commit. No checkpoint depends on it, and any rank can still be saved alone.

Displaced ranks stay longer on their hosts, where their messages cross the network. On 32 machines that raised the packets from 970 to 1,320 a second and machine,
and a step by about 4%. So a migration waits only for a wave that is due within 20 times its cost, and not on a machine that runs a quarter more ranks than it should.

## What I had wrong

- *That a wave is bound by the mean machine.* Most finish in 6 to 7 s, and the last in 9 to 15. [Three causes](balancing.md#the-machine-that-ends-a-wave-last) turned up.
- *That a job which stands still shows that it must.* The pace during a wave decides whether the next is hurried, and a suspended rank makes it zero.
  So a standstill with idle cores now ends the haste.
- *That starting 16 processes is instant.* It takes 0.7 to 1.8 s here, since the host takes back free pages within 2 s, and a fresh megabyte costs 2.4 ms.
  Touching them beforehand would gain 0.006 of goodput, and is not built.

## Appendix: raw runs

32 machines and 4 spares, `main`, the same five losses (seed 568991), the job's own account in seconds.

| Commit | Until | Checkpoints | Moves | A wave and the migrations after it |
| --- | --- | --- | --- | --- |
| dcc7773 | 315 s | 28.0 | 13.2 | 9.5 s, then 53 ranks over 21 s |
| Just before 507da5e | 254 s | 18.6 | 2.9 | 9.9 s, then 36 ranks over 0.8 s |
