# E102: a program's first run took its input

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** A script's Python read stdin before it was known to use MPI. Its second run found none, and the code was 0.
- **Cause.** Only the first run's calls on names were followed.
- **Fix.** The stand-in takes files back to their first positions. A Python keeps what it reads of inherited pipes, and the rank reads that first. Beyond 16 MiB the program is refused.
- **Test.** `tests/bugs/process/first-run-takes-input.py`.
- **Cost.** Two system calls for each `read` of a script's Python that has a pipe, and up to 16 MiB for each pipe.
- **Other programs** keep their input too, if they are linked against MPI or import `dlopen`, and are no shell (`first-run-of-any-program-takes-input.py`). Doing so for all would cost each `tee` 16 MiB.
- **A child's reads** cannot be kept, so they stop the job (`first-runs-child-takes-input.sh`). `inotify` tells of every read of those pipes, also by a static program, and the process takes its own away.
  Refusing every first run that has had a child would stop a Python that has only run `ldconfig`. That is done only where no watch can be had.
  A read that is made while the process itself waits in one goes unseen, but such a race has no right answer under any MPI.
