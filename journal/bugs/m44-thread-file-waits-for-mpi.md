# M44: a thread's file call waits while the first thread waits in MPI

**How it shows.** A second thread was to make a file while the first was in a barrier with a rank that polled for it. MPICH ends, and this job hung.

**Cause.** File requests pass through the runtime, which the waiting thread holds.

**Fix.** A wait for a message ends when another thread wants the runtime, lets it in, and begins again. No choice has been made by then, so a replay need not repeat that.
A loop of empty polls, which sleeps inside the runtime, lets it in too.

**Test.** `tests/bugs/process/thread-file-waits-for-mpi.py`.

**Cost.** The message is taken only after the other thread's request has been answered.

**Attacked** by reading alone, for a wait that is left after its choice was recorded, or that a replay ends differently. None was found.
