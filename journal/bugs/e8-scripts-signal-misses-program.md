# E8: a script's signal never reached its program

- **Found by** independent testing of files and commands.
- **How it showed.** After `kill -USR1 $!` the script saw code 138 and went on, while the rank still ran.
- **Cause.** The signal killed the stand-in, which passed nothing on.
- **Fix, in part.** The stand-in tells the launcher of `SIGUSR1`, `SIGUSR2`, `SIGALRM` and `SIGQUIT`. That relays them like its own, to the one rank.
- **Test.** `tests/bugs/process/scripts-signal-misses-program.py`.
- **Cost.** A thread and a pipe at the launcher for each script that waits.
- **Still open.** `SIGTERM`, `SIGINT` and `SIGKILL`, and so a plain `timeout` (`scripts-timeout-misses-program.py`). A rank takes those for its machine's
  affair and does not record them, so a replay would differ. It would have to record one that comes from the launcher.
