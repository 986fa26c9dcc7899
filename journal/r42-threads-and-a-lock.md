# R42: threads that hold a lock across an MPI call cannot replay

**How it shows.** Two threads sent under one mutex, each with its own tag. After one killed rank the job ended with code 1. That breaks P7 and P36.

**Cause.** The order of their calls is recorded, and that in which they take the lock is not ([M17](m17-threads-with-windows.md)).

**Open.** No fix has been tried. The order of the program's own locks would have to be recorded.

**Test.** `tests/bugs/process/threads-lock-ends-job.py` is expected to fail.
