# L3: files that had been closed were cut short when a rank aborted or crashed

**How it showed.** All ranks wrote and closed their restart files and passed a barrier. After `MPI_Abort` or a crash, most were short.

**Cause.** Writes and `close` were one-way, and both endings came before the launcher had the rest.

**Fix.** `close` of a file that is open for writing waits for the launcher if the rank has changed anything since its last reply, as on NFS. So a closed
file is whole however the job ends. After an abort the launcher also asks every rank that has a file open for writing how far it has come, and serves
that much before it ends the job. It waits 10 s at most for a rank that is lost or replays, and then says so.

**Tests.** `tests/bugs/process/abort-truncates-closed-files.py`, `crash-truncates-closed-files.py` and `abort-truncates-open-files.py`.

**Cost.** One wait for the launcher at each such `close`.

**Attacked** only by reading the change, which showed no fault.
