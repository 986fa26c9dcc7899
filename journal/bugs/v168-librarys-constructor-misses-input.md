# V168: a library's constructor missed the job's input

- **Found by** independent testing of programs' files.
- **How it showed.** On a machine without the job's directory it took its default, with code 0.
- **Cause and fix.** Those of [I165](i165-librarys-constructor-empties-log.md).
- **Test.** `tests/bugs/process/librarys-constructor-misses-input.py`.
