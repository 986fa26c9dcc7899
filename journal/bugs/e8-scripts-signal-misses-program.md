# E8: a script's signal never reached its program

- **Found by** independent testing of files and commands.
- **How it showed.** After `kill -USR1 $!` the script saw code 138 and went on, while the rank still ran.
- **Cause.** The signal killed the stand-in, which passed nothing on.
- **Fix.** The stand-in tells the launcher of each signal, and of `SIGKILL` by its pipe's end. That relays them like its own, to the one rank, which records them.
  A `SIGTERM` from anywhere else still concerns only the rank's machine. Without a handler the agent ends the job as by an abort, and the launcher lets the script go on.
  The rank ignores those of `SIGTERM`, `SIGINT` and `SIGHUP` that its script has it ignore, as by `nohup`.
- **Tests.** `tests/bugs/process/scripts-signal-misses-program.py` and `scripts-timeout-misses-program.py`.
- **Cost.** A thread and a pipe at the launcher for each script that waits. Signals that end a program come half a second late, since a shutdown sends them to the stand-ins too,
  and the launcher must have left by then. So a program runs on for that long after `SIGKILL`.
- **A bare `SIGKILL`** looks like [the OOM killer's](e81-outside-signal-ends-scripted-job.md). So the seccomp filter tells the launcher of each that a script sends (`scripts-kill-misses-program.py`).
- **Rejected.** Telling a shutdown's signal by its sender: `timeout` passes on the one that it gets. Letting the rank die of the signal itself: one that hangs outside MPI never would, and any other would be replayed twice.
