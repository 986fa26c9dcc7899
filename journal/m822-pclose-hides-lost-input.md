# M822: `pclose` gives 0 although its command has ended before the last input

**How it shows.** A program that ignores `SIGPIPE` writes to a `popen(…, "w")` stream whose command has ended with 0. glibc's `pclose` gives -1, since its flush fails. Holdfast's gives the command's 0.

**Cause.** The command [runs at the launcher](m24-filters-run-late.md), and the rank does not wait to hear whether it has taken the last bytes.

**Test.** `tests/bugs/process/pclose-hides-lost-input.py`, expected to fail.

**Open.** No fix has been tried. With glibc too the result depends on whether the command has ended by then, so a 0 never shows that all was read.
