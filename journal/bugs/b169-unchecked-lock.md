# B169: a coarray program's `event wait` hung

- **Found by** independent testing with OpenCoarrays 2.10.1.
- **How it showed.** The job hung, with no fault. In the reduced case, one rank polls under `MPI_Win_lock_all(MPI_MODE_NOCHECK)`, and another asks for an exclusive lock.
- **Cause.** The assertion was dropped, and a real lock was taken. It is false there, but MPICH takes none.
- **Fix.** Such a lock is answered at once, and keeps nobody out.
- **Test.** `tests/bugs/mpi/unchecked-lock.py`.
- **Cost.** A program that asserts it falsely has no exclusion, as on MPICH.
