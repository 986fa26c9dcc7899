# M22: a crash in a job without protection hung it

A crash is reported once the batch with the rank's last outcomes is held. Under `--protect none` no batch is ever sent, so the job waited for good, and said nothing.
Such a job no longer waits for one. `tests/bugs/replay/core-dump.py` shows it. It costs nothing.

**Attacked** with `abort`, `SIGKILL`, `_exit(3)`, `exit(0)` before `MPI_Finalize`, a crash on a second thread while the first waits, and one after `MPI_Finalize`, each just after a clock reading, a line
of output and a file call. Each job ended at once with that line, the rank's name and a code other than 0.
