# O2: `drain` moved ranks onto machines that the same command named

- **Found by** independent testing of the operator's tools.
- **Cause.** It made a log entry for each machine in turn, and homes were chosen after each.
- **Fix.** One entry names them all. Machines that get `SIGTERM` or a notice still enter their own.
- **Test.** `tests/bugs/operations/drain-moves-ranks-onto-leavers.py`. Its two ranks made four moves, and now make two.
- **Cost.** A new kind of log entry, in format 4.
