# G4: a script changed a read-only file that was its stdin

- **Found by** independent testing of the guards.
- **How it showed.** `chmod 666 /dev/stdin` succeeded, and then so did a write.
- **Cause.** The script got the launcher's own descriptor, which belongs to the writable mount outside the sandbox. Landlock does not govern modes or times.
- **Fix.** Before rank 0's script starts, the launcher opens such a file again in a namespace where all is read-only, and takes that for its own stdin
  (`sandbox/src/standard_input.rs`). So script and rank still share one position, which goes back to the user's shell at the exit. A file that no path leads to is copied
  to memory. A folder is not passed on, since it would lead round the covers.
- **Tests,** in `tests/bugs/security`: `script-changes-mode-of-its-input.py` and `script-shares-read-only-input.py`.
- **Cost.** A `fork` and a mount namespace for such a job. A launcher that is killed, or restarts by itself, hands no position back.
- **Not chosen.** A pipe: a script could not seek in it, and its feeder would read ahead.
- **Left.** A terminal, a named pipe, and a file that the user has opened for writing are passed on as they are.
