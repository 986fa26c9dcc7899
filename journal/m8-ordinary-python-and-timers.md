# M8: ordinary Python and OpenMP timers ended a job at its first replay

**How it showed.** "Not deterministic" after one lost rank, in programs that use tqdm, numba, `multiprocessing`, a thread pool, a module
that has a `__pycache__`, or a timer in a dynamic OpenMP loop.

**Causes and fixes.** In each case Holdfast compared something that the program's results do not depend on.

- Our notice about `/dev/shm/sem.XXXXXX` went on the stream of file requests, with a name that libc draws from a clock. It now has no name. The
  names in notices about files opened before joining are recorded.
- The number of clock readings had to repeat. Python reads the monotonic clock for each lock and timed wait: once there are threads, only readings
  that the program asks of the module `time` are recorded (`intercept/src/python_time.rs`), so that its own timers still replay exactly. In an OpenMP
  team, and from C++'s `chrono` among threads, readings take no index, and a replay may make more or fewer (`rank/src/unnumbered.rs`).
- Whether a module's source was read, at the launcher, depended on a `__pycache__` on the machine. Outside an installation that is now read at the launcher too.

**Tests.** `semaphore-warning-ends-job.py`, `thread-pool-ends-job.py`, `openmp-timer-ends-job.py`, `pycache-ends-job.py` and `timed-waits-end-job.py` in
`tests/bugs/process`. By hand: tqdm 4.70, numba 0.68 and mpi4py 4.1, with two ranks killed.

**Cost.** Each unnumbered reading is a record, so a thread that makes them in a tight loop is held to about 500,000 a second. The journal has a new kind of record.

**Rejected.** Letting every count vary: Python's `perf_counter` and its locks read one clock, so a printed timing would have changed on replay.

**What remains.** Once a second thread has used MPI, if only `MPI_Wtime`, each reading takes a turn, so its count must repeat. LLVM's OpenMP is not recognised. A time that is printed
replays only if no varying readings of the same clock came before it, since the last message, in the same parallel region or through `chrono`.
`mpi-timer-in-dynamic-loop.py` shows the first, and is expected to fail.

**Attacked** with programs that ask for `MPI_THREAD_MULTIPLE` and use MPI on one thread, as many libraries do. Their readings now take no turn until a second thread
has had one (`openmp-timer-among-mpi-threads.py`). Beyond that a replay would have to look ahead in the journal for each thread's readings, and could not record
those that a thread makes afresh while others still replay, so a printed time that replays today would not after a second loss.
