# R434: a stranger's SIGTERM ends a job whose handler would have ignored it

- **Found by** independent testing of the fix of H961, which caused it.
- **How it shows.** The program has a handler that does nothing, and gets one SIGTERM or SIGHUP from outside. If a Python wrapper, or a script under `HOLDFAST_SCRIPTS=machine`, waits for it, the job ends with code 241 or 1, and no replay is tried. If it has a child that has appended to a file, the replay is refused, with code 1. Before that fix all these ended with 0. A SIGKILL of the program ended such jobs before too.
- **Cause.** `admit` in `rank/src/signals/moments.rs` calls `die_of` whether or not the rank can replay. Under a waiting wrapper the agent sees only the wrapper's exit code, and takes it for the program's own failure.
- **Test.** `tests/bugs/process/harmless-sigterm-ends-job.py`.
- **Fix.** See [H961](h961-shutdown-cuts-job-short.md), whose first version had caused it.
