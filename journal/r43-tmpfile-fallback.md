# R43: `tmpfile` ends the job at a replay if `/tmp` has no `O_TMPFILE`

**How it shows.** With `/tmp` on FUSE, the job ended with code 1 after one killed rank.

**Cause.** libc falls back on a name that it draws inline, so the replay asks for another file.

**Open.** No fix has been tried. `tmpfile` could be interposed, as `mktemp` is (`intercept/src/temporary_names.rs`).

**Test.** `tests/bugs/process/tmpfile-without-kernel-help.py` is expected to fail.
