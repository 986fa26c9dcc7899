# R43: `tmpfile` ends the job at a replay if `/tmp` has no `O_TMPFILE`

**How it shows.** With `/tmp` on FUSE, the job ended with code 1 after one killed rank.

**Cause.** libc falls back on a name that it draws inline, so the replay asks for another file.

**Fix.** `tmpfile` is interposed, and falls back on our `mkstemp` (`intercept/src/temporary_names.rs`). It costs nothing.

**Test.** `tests/bugs/process/tmpfile-without-kernel-help.py`.

**Attacked** only by reading, which found nothing.
