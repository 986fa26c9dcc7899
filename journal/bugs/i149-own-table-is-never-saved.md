# I149: a rank that maps its own table twice is never saved

- **Found by** independent testing of the fix of I72. No release had this.
- **How it shows.** It maps the file to read while it still has it mapped to write, and then drops the first mapping. It is not saved until the second goes.
- **Cause.** That one is of the machine's file, and a snapshot cannot tell who else has it.
- **Fix.** A reader keeps an `O_PATH` descriptor of the file. If that has no name, and the kernel gives a read lease on it, nobody can store to it again, and a snapshot saves a copy (`crates/intercept/src/mapped_segments.rs`).
- **Test.** `tests/bugs/process/own-table-is-never-saved.py`.
- **Cost.** A descriptor for each such mapping, up to 64.
- **Left.** While the file has a name, another rank may yet open it, so the rank is not saved (`own-named-table-is-never-saved.py`, expected to fail).
