# M335: a rank that fails cuts its children off

**How it showed.** A rank exited with 3 after `MPI_Finalize`, and its child's later output never came. MPICH waits for that child. Both give code 3.

**Cause.** The agent killed the process group of a rank that had not ended well (`agent/src/job/process.rs`), and the exit passed on only what had been written until then.

**Fix.** Both treat any exit after `MPI_Finalize` alike, whatever its code. A rank that must cut its children off ([M52](m52-child-awaits-its-rank.md)) now kills them itself.

**Test.** `tests/bugs/process/failed-rank-cuts-child-off.py`.

**Cost.** A daemon that keeps such a rank's stdout holds the job, as under MPICH.

**On a local pool** such a job also ended a child that leads a process group of its own, since the pool went by the code as it closed. It now goes by whether all ranks have exited after `MPI_Finalize`
(`failed-job-ends-detached-child.py`).

**Attacked** by 11 programs of two ranks beside MPICH: exits before and after `MPI_Finalize`, from a thread and by an exception, with `tee`, a pool or a daemon left. Output and files were the same.
