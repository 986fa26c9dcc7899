# E3: a command lacked the variables that its rank was started with

- **Found by** independent testing of files and commands.
- **How it showed.** `system()` saw nothing of `--env`, `env X=1 ./model` or `MPI_LOCALRANKID`. The job ended with 0.
- **Cause.** A rank assumed that the launcher had all its first variables but `PMI_*`.
- **Fix.** The agent lists hashes of the launcher's variables, and of those that confine libraries to a processor, in
  `HOLDFAST_INHERITED`. The rank sends all others.
- **Test.** `tests/bugs/process/command-lacks-ranks-variables.py`.
- **Cost.** 17 bytes of environment for each variable.
- **Rejected.** Sending all would put credentials, and values that differ between machines, into requests that must replay.
- **Still open.** `LD_*` settings and removals of variables that precede the program's start do not reach a command.
