# L11: after a power cut `restart` doubled or lost lines of stdout

**How it showed.** About 40 lines came twice; and with stdout on another file system, lines from before the set were missing.

**Cause.** What had been printed was noted afterwards, in a file that was never synced. No set synced stdout.

**Fix.** The old job's spool is written ahead of stdout and synced, so `restart` shows the rest of it, and takes from it what need not be printed again.
A job on a local pool had no spool. If it has an archive and prints to a file, it now has one in its undo folder. Each set syncs stdout too.

**Tests.** `tests/bugs/power/restart-doubles-stdout.py`, `local-restart-doubles-stdout.py`.

**Cost.** Such a local job keeps a copy of its stdout until it ends, and syncs as it prints. A local job that prints to a pipe or terminal has no spool,
and its restart may repeat the last lines.

**Attacked** with a real cut of a local job that prints to a pipe: 9 lines came twice. `local-restart-doubles-pipe.py` is expected to fail.
