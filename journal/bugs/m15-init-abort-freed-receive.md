# M15: `MPI_Init` waited for nobody, an abort lost printed lines, and a freed receive stayed empty

**How it showed.** Ranks missed an input that rank 0's script had made before `MPI_Init`. A result that was printed before another rank's `MPI_Abort`
never appeared. Buffers of receives whose requests were freed were empty after `MPI_Finalize`. All three work on MPICH.

**Cause.** MPICH's `MPI_Init` synchronises and makes stdout unbuffered, and ours did neither. Nothing read the stream of a receive that nobody waited for.

**Fix.** `MPI_Init` does both. Every wait that ends polls for the freed receives (`poll_freed` in `crates/mpi/src/progress.rs`).

**Tests.** `tests/bugs/process/init-does-not-wait.py`, `abort-loses-printed-lines.py`, and `tests/bugs/mpi/freed-receive.py`.

**Cost.** A barrier at the start, and a system call for each `printf`, as on MPICH. While a freed receive is pending, waits record a poll.
