# M651: `pwrite` moved the position in a file that was open for appending

**How it showed.** Random file calls, compared with MPICH: after a `write` and a `pwrite` under `O_APPEND`, `read` and `lseek` began behind both, with code 0.

**Cause.** The position after an append is asked of the launcher when it is needed, which knows only where the last append ended. Linux appends a `pwrite` too, but leaves the position.

**Fix.** Such a `pwrite` asks for the position first.

**Test.** `tests/bugs/process/pwrite-moves-position.py`.

**Cost.** One wait for the launcher in such a call, if it follows a `write`.

**Attacked** only by reading, which found nothing.
