# L11: after a power cut `restart` doubled or lost lines of stdout

**How it showed.** About 40 lines came twice; and with stdout on another file system, lines from before the set were missing.

**Cause.** What had been printed was noted afterwards, in a file that was never synced. No set synced stdout.

**Fix.** The old job's spool is written ahead of stdout and synced, so `restart` shows the rest of it, and takes from it what need not be printed again.
A job on a local pool had no spool. If it has an archive, it now has one in its undo folder. Each set syncs stdout too.
At first that was only for stdout to a file, and a real cut of a local job that printed to a pipe showed 9 lines twice, without a word.

**Tests.** `tests/bugs/power/restart-doubles-stdout.py`, `local-restart-doubles-stdout.py`, `local-restart-doubles-pipe.py`.

**Cost.** Such a local job keeps a copy of its stdout until it ends, and syncs as it prints: to a pipe or terminal, [once for each 4 KiB](l18-pipe-at-the-speed-of-syncs.md).

**The limit.** A pipe cannot be asked what it has taken, so one write may be in doubt after a cut. As `attach` does, `restart` names those bytes and shows them.

**Attacked** with a reader that leaves (`run --archive … | head`), which ends the job with 141 as before. By reading, that spool is synced even under `--sync-files never`.
