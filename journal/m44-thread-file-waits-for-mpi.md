# M44: a thread's file call waits while the first thread waits in MPI

**How it shows.** A second thread was to make a file while the first was in a barrier with a rank that polled for it. MPICH ends, and this job hung.

**Cause.** File requests pass through the runtime, which the waiting thread holds.

**Open.** No fix has been tried. A wait would have to let file calls in, at points that a replay repeats.

**Test.** `tests/bugs/process/thread-file-waits-for-mpi.py` is expected to fail.
