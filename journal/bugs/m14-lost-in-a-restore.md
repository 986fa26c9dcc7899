# M14: a restore lost files in /dev/shm, pending signals, the program's path and threads' ids

**How it showed.** Other results with exit code 0, a checkpoint that no machine could restore, and a `pthread_join` that never returned.

**Causes and fixes.**

- Files in `/dev/shm` were the machine's. They are now the job's, as in `/tmp`. Semaphores, `shm_open` and the heap of Python's `multiprocessing` stay on the
  machine, since they are mapped, and no snapshot is taken while such memory is open for writing under its name.
- Pending signals were not saved. They are read from `/proc` while all threads stand still, and sent again. A pending real-time signal puts the snapshot off.
- `/proc/self/exe` named the restorer. It is answered with the path that the program had when it joined.
- `pthread_cancel` signalled the thread's old id. It, `pthread_getcpuclockid` and the calls on scheduling now use the new one.

**Tests.** The five scripts of M14 in `tests/bugs/process`, and `process.c` of `crates/image`.

**Cost.** Files in `/dev/shm` pass through the launcher. A signal that is sent again has lost its sender and value.

**Attacked** by running `multiprocessing`, joblib, `numpy.memmap` and `mmap` in `/dev/shm` before and after the fix. The last two had stopped working: [M23](m23-shared-memory-refused.md).
