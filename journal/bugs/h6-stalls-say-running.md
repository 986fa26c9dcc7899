# H6: jobs that stood still said `running`

**How it showed.** A site's etcd was at its quota; nobody read the launcher's stdout; a rank was stopped while the job had no launcher.

**Cause.** A stall was reported only if it was of a foreseen kind, and only by a write to the ledger.

**Fix.**

- **Any cause.** A roll call needs every machine of the job, its links and its disk. If none has begun for 12 s while the job has no reason to pause,
  the chair says whom it waits for. A machine that knows more replaces that report. Saves and restores that have failed for 8 s are reported too.
- **etcd.** A seat whose writes have been refused for 4 s stops serving, and gives etcd's error. So the job pauses as it does without a majority, which takes
  no write. The seat serves again when a trial write succeeds.
- **stdout.** A launcher that has been in one write for a second says so in the ledger. The job runs on as it does without a launcher: a machine's ranks
  stand still once its `--output-budget` is used up, and then, or when a rank has ended, the job says `paused`.
- **No launcher.** A silent launcher is no longer reported as a stall, which hid all others.

**Tests.** `operations/full-etcd-says-running.py`, `operations/blocked-stdout-says-running.py`, `recovery/no-launcher-hides-a-stall.py`, and the
simulator's `stalls`.

**Cost.** A decree and four kinds of stall are new, and one key in etcd. A job whose saves keep failing says `paused` although its ranks still run.

**Not chosen.** Applying the output budget whatever the launcher's state. An unfinished line is not acknowledged, so a small budget would stop its rank for good.
