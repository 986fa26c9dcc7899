# Z10: after a loss, the ranks' monotonic clocks were seconds apart

- **Found by** independent testing that recreated users' reports.
- **How it showed.** Ranks wrote their restart files once `CLOCK_MONOTONIC` had passed a limit. After one loss the files were of steps 22, 22 and 17, with code 0. If ranks left the loop there, the job hung.
- **Cause.** A restored rank's clock went on from where it was (`intercept/src/clocks.rs`), while the survivors' counted the stall.
- **Fix.** Each monotonic clock remembers what it would have read at the job's launch. Once no recorded reading can follow, it catches up by the clock of `MPI_Wtime`.
- **Test.** `tests/bugs/mpi/monotonic-after-loss.py`.
- **Cost.** The ranks agree as well as their machines' times of day do. Like `MPI_Wtime`, these clocks now count a pause, or the time until a restart, on every rank. The cycle counter stays behind.
