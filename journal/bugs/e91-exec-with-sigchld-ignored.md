# E91: an `exec` with `SIGCHLD` ignored aborted the job

- **Found by** independent testing of the fix for [E46](e46-exec-drops-script.md).
- **How it showed.** A rank with input left executed a tool after `MPI_Finalize`, and the job ended with "No child processes".
- **Cause.** The rank ran the tool as its child, which the kernel collected.
- **Fix.** The rank first resets `SIGCHLD` to its default. The child gets the program's action back.
- **Test.** `tests/bugs/process/exec-with-sigchld-ignored.py`.
- **Cost.** Two system calls.
