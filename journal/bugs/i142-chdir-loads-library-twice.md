# I142: a library was loaded twice after `chdir`

- **Found by** independent testing of the fix of I100. No release had this.
- **How it showed.** A plug-in got a second instance of a library without a soname: 0 for 42, with code 0.
- **Cause.** Its relative name was looked up in the new directory, so its id was spoilt.
- **Fix.** Such a name is kept with the directory that it was loaded in.
- **Test.** `tests/bugs/process/chdir-loads-library-twice.py`.
