# H961: one machine's shutdown stops a solver early, with code 0

- **Found by** independent testing of recovery, drains and coordinators.
- **How it shows.** One machine gets SIGTERM for all its processes, as from Slurm's requeue. The rank's handler sets a flag on which the solver stops after that step, as GROMACS does. The whole job ends with code 0 after about 110 of its 600 steps, and Holdfast says nothing.
- **Cause.** `Details::origin` in `rank/src/signals/origin.rs` says that such a signal "concerns one machine, and must not follow the rank to the next", but its handler runs at once, and what that sets spreads by messages, moves and checkpoints. `handle_ready` in `agent/src/job/processes.rs` excuses only an abort or a crash.
- **Fix.** In a protected job, a `SIGTERM`, `SIGINT` or `SIGHUP` from a process outside the rank's family never reaches the handler. The rank dies of it and replays, as one without a handler does. If it has a wrapper or a child, the signal is dropped.
  That also mends H962 (a handler's `MPI_Abort` ended the job after one such signal) and H963 (a handler's line was published, and no replay repeated it).
- **A first version let every rank die of it.** Independent testing showed that this ended jobs whose wrapper or child is lost with the rank (R434), and that it took detached helpers (R431) and wrappers' `kill` commands (R430) for strangers.
  Now the supervisor, which sees every `kill` of the rank's processes, notes theirs in the process slot.
- **What was left** is [R432](r432-forwarded-sigterm-cuts-job-short.md): wrappers, `sigwait`, and senders that have ended.
  Always dropping it would spare the replay, but `caught-signal-ends-job.py` demands that a signalled rank is replaced. Tried with `sigtimedwait`, that script showed that a rank which takes the signal so and raises it again counts as crashing by itself.
- **Test.** `tests/bugs/operations/sigterm-cuts-job-short.py`.
