# M822: `pclose` gives 0 although its command has ended before the last input

**How it shows.** A program that ignores `SIGPIPE` writes to a `popen(…, "w")` stream whose command has ended with 0. glibc's `pclose` gives -1, since its flush fails. Holdfast's gives the command's 0.

**Cause.** Our `pclose` dropped the result of the `fclose` that flushes the stream. The first guess was wrong: that the rank does not wait to hear whether the command, which [runs at the launcher](m24-filters-run-late.md), has taken the last bytes. It does.

**Fix.** As in glibc, `pclose` gives the command's status unless that is 0, and then the flush's result (`intercept/src/files/filters.rs`).
With glibc too the result depends on whether the command has ended by then, so a 0 never shows that all was read.

**Test.** `tests/bugs/process/pclose-hides-lost-input.py`.
