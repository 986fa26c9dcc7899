# M8: ordinary Python and OpenMP timers ended a job at its first replay

**How it showed.** "Not deterministic" after one lost rank, in programs that use tqdm, numba, `multiprocessing`, a thread pool, a module
that has a `__pycache__`, or a timer in a dynamic OpenMP loop.

**Causes and fixes.** In each case Holdfast compared something that the program's results do not depend on.

- Our notice about `/dev/shm/sem.XXXXXX` went on the stream of file requests, with a name that libc draws from a clock. It now has no name. The
  names in notices about files opened before joining are recorded.
- The number of clock readings had to repeat. Python reads the monotonic clock for each lock and timed wait: once there are threads, only readings
  that the program asks of the module `time` are recorded (`intercept/src/python_time.rs`), so that its own timers still replay exactly.
  Other programs' readings take no index and no turn once there are threads (`rank/src/unnumbered.rs`). Each is known by its thread, that thread's count of messages,
  the call's return address, and its number there. A replay looks ahead in the journal for it, and otherwise reads the clock and records that, even while
  other threads still replay. `omp_get_wtime` and `chrono`'s `now` are replaced so that their callers can be told apart. In a tight loop one record stands for up to 4,096 readings.
- Whether a module's source was read, at the launcher, depended on a `__pycache__` on the machine. Outside an installation that is now read at the launcher too.

**Tests.** `semaphore-warning-ends-job.py`, `thread-pool-ends-job.py`, `openmp-timer-ends-job.py`, `openmp-timer-among-mpi-threads.py`, `mpi-timer-in-dynamic-loop.py`, `pycache-ends-job.py`,
`timed-waits-end-job.py` and `varying-readings-end-job.py` in `tests/bugs/process`. The last one's programs were also run with six kills at random moments, with and without checkpoints, and
its loop on LLVM's OpenMP 14. By hand: tqdm 4.70, numba 0.68 and mpi4py 4.1, with two ranks killed.

**Cost.** In a program with threads a reading takes about 30 bytes of journal for 20, and the first at each place after a message is always a record, however soon it follows the last.
Two threads that spin on one clock at once are held to about 500,000 readings a second. The journal has a new kind of record.

**Rejected.** Letting the count vary for each clock as a whole: Python's `perf_counter` and its locks read one clock, so a printed timing would have changed on replay. A first fix did so
only in GNU's parallel regions and for `chrono`, and only until a second thread had used MPI. Holding the clock still for the readings that a replay adds: a loop that spins for a millisecond would never end.

**Limits.** A time that is sent or printed is a race between threads if the same call was also made a varying number of times since the last message, as in Python or through one helper function. The replay check then stops the job: [M79](m79-shared-timer.md).
Under `MPI_THREAD_MULTIPLE` polls must still repeat: [M75](m75-varying-polls.md).

**Attacked** with a helper that is late in the replay only. Clocks went back, on one thread ([M76](m76-clock-goes-back-in-a-replay.md)) and between two ([M77](m77-order-of-threads-clocks.md)).
By reading alone: a program that starts no threads, or only OpenBLAS's, keeps its numbered readings, and beside an idle thread the count of messages that names a reading leaves out file requests.
