# V1: a close released a lock that a mapping should have kept

- **Found by** `tests/bugs/process/file-oracle.py 1799556685`.
- **How it showed.** A rank mapped a file, took `flock` and closed the descriptor. Another rank then got the lock too.
- **Cause.** On Linux a mapping keeps its open file description, and so that description's locks. The rank closed its handle with the last descriptor.
- **Fix.** A handle that has been locked stays open until `munmap` has removed all that was mapped from it (`intercept/src/files/mapping/holds.rs`). The close still releases the process's record locks.
- **Test.** `tests/bugs/process/mapping-drops-flock.py`.

## Mappings that move

- **How it showed.** A file in `/dev/shm`, or an early one, moves to the machine when it is mapped shared and writable. That closed its handle, and so released all of its locks at the `mmap` itself, record locks too.
  And a lock was released too early after `mremap`, and too late after `MAP_FIXED`.
- **Fix.** The launcher keeps the locks that a descriptor has as it moves, until the program releases them or the description ends. If the machine's file is another, it gets the same locks (`mapping/moved_locks.rs`).
  `mremap`, `MAP_FIXED` and `syscall` now tell what is mapped, as `munmap` did.
- **Not chosen.** To release a lock at the launcher and take it at the kernel leaves a moment between, and ranks that set up a table under a lock all wait for just that moment.
- **Test.** `tests/bugs/process/writable-mapping-drops-locks.py`, on the launcher's computer and on one with a `/dev/shm` of its own.
