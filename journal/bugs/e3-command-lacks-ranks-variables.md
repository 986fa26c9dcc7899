# E3: a command lacked the variables that its rank was started with

- **Found by** independent testing of files and commands.
- **How it showed.** `system()` saw nothing of `--env`, `env X=1 ./model` or `MPI_LOCALRANKID`. The job ended with 0.
- **Cause.** A rank assumed that the launcher had all its first variables but `PMI_*`.
- **Fix.** The agent lists hashes of the launcher's variables, and of those that confine libraries to a processor, in
  `HOLDFAST_INHERITED`. The rank sends all others.
  A variable that is gone by then, as after `unset`, is removed by its hash. Of `LD_LIBRARY_PATH` and `LD_PRELOAD`, only the user's part counts.
  `restart` replaces `AWS_*` only for an archive in an object store.
- **Tests.** `tests/bugs/process/command-lacks-ranks-variables.py` and `command-lacks-loaders-variables.py`.
- **Cost.** 17 bytes of environment for each variable.
- **Rejected.** Sending all would put credentials, and values that differ between machines, into requests that must replay.
  A preloaded library that calls MPI is left out: a command has no MPI, so its shell could not load that.
