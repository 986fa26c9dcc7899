# M54: Fortran's commands in the background were cut off, or stopped a replay

**How it showed.** The last `execute_command_line(…, wait=.false.)` of a job was killed before it had written its file, with code 0. Since the fix of [M12](m12-children.md), a replay of an earlier one stopped the job.

**Cause.** gfortran forks, and collects the child in a handler of `SIGCHLD`. Such a child has no transcript, and has the rank's own streams, so nothing waited for it.

**Fix.** The job waits while such a child, or anything that it has left running, has the rank's stdout or stderr ([M52](m52-child-awaits-its-rank.md)). Before each request to the launcher, the rank records if all its children have ended, so a replay discards their writes ([M51](m51-unrecorded-children.md)).

**Test.** `tests/bugs/process/fortran-background-commands.py`. It has no control: under MPICH, the handler also takes the status of the commands that the program waits for.

**Cost.** A system call for each request while a child without a transcript lives.

**Limits.** The handler cannot make that record. So a command that writes files still stops the job if its rank has used files while it ran, and is lost before its next request after that; this was seen.
