# M335: a rank that fails cuts its children off

**How it showed.** A rank exited with 3 after `MPI_Finalize`, and its child's later output never came. MPICH waits for that child. Both give code 3.

**Cause.** The agent kills the process group of a rank that has not ended well (`agent/src/job/process.rs`), and the exit passes on only what has been written until then.

**Open.** The code tells of the failure. `tests/bugs/process/failed-rank-cuts-child-off.py` is expected to fail.
