# H961: one machine's shutdown stops a solver early, with code 0

- **Found by** independent testing of recovery, drains and coordinators.
- **How it shows.** One machine gets SIGTERM for all its processes, as from Slurm's requeue. The rank's handler sets a flag on which the solver stops after that step, as GROMACS does. The whole job ends with code 0 after about 110 of its 600 steps, and Holdfast says nothing.
- **Cause.** `Details::origin` in `rank/src/signals/origin.rs` says that such a signal "concerns one machine, and must not follow the rank to the next", but its handler runs at once, and what that sets spreads by messages, moves and checkpoints. `handle_ready` in `agent/src/job/processes.rs` excuses only an abort or a crash.
- **Fix.** In a protected job, a `SIGTERM`, `SIGINT` or `SIGHUP` from a process outside the rank's family never reaches the handler. The rank dies of it and replays, as one without a handler does.
  That also mends H962 (a handler's `MPI_Abort` ended the job after one such signal) and H963 (a handler's line was published, and no replay repeated it).
  Dropping the signal would spare the replay, but it would still interrupt the program's system calls, and a rank that was asked to go would stay.
- **Cost.** A rank whose handler only noted the signal used to be drained, and now replays.
- **What is left.** A program that takes the signal by `sigwait` or `signalfd` has no handler to keep it from. And a sender that has already ended counts as a child, if the rank has one.
- **Test.** `tests/bugs/operations/sigterm-cuts-job-short.py`.
