# I149: a rank that maps its own table twice is never saved

- **Found by** independent testing of the fix of I72. No release had this.
- **How it shows.** It maps the file to read while it still has it mapped to write, and then drops the first mapping. It is not saved until the second goes.
- **Cause.** That one is of the machine's file, and a snapshot cannot tell who else has it.
- **Open.** No fix was tried.
- **Test.** `tests/bugs/process/own-table-is-never-saved.py`, which is expected to fail.
