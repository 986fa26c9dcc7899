# E10: a full disk at the launcher loses a command's writes (open)

- **Found by** independent testing with recorded histories.
- **How it shows.** The disk is full for 4 s while a rank appends by `system()` and ignores the status. The file lacks those lines, and the code is 0.
- **Cause.** A command gets the kernel's `ENOSPC`. Only the launcher's own writes are tried again.
- **Test.** `tests/bugs/process/command-loses-lines-on-a-full-disk.py`, which is expected to fail.
- **Options, none of them built.** The preloaded retry library cannot see the writes of stdio, which stay within libc. Holding a command back while the disk is full misses one
  that fills meanwhile. The supervisor could make each `write` itself, at the cost of two context switches a call.
