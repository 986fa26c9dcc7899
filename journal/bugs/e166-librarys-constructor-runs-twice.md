# E166: under a script, a library's constructor ran twice

- **Found by** independent testing of programs' files.
- **How it showed.** Two ranks appended four lines, with no fault and code 0.
- **Cause.** The stand-in at the launcher took over only after the constructors, and the rank ran them again.
- **Fix.** It takes over right after libc's, within the limits of [I165](i165-librarys-constructor-empties-log.md).
- **Test.** `tests/bugs/process/librarys-constructor-runs-twice.py`.
