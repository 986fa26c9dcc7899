# O2: `drain` moves ranks onto machines that the same command names

**Cause.** It made a log entry for each machine in turn, and homes were chosen after each.

**Fix.** One entry names them all. Machines that get `SIGTERM` or a notice still enter their own.

**Test.** `tests/bugs/operations/drain-moves-ranks-onto-leavers.py`. Its two ranks made four moves before.
