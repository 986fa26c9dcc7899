# I145: an old second name gave another folder's plug-in

- **Found by** independent testing of the fix of I101. No release had this.
- **How it showed.** After `dlclose` and `chdir`, a relative name gave the old folder's plug-in: 1 for 42, with code 0.
- **Cause.** The note of that name outlived the library.
- **Fix.** Each `dlopen` drops the notes of what is no longer loaded.
- **Test.** `tests/bugs/process/stale-alias-gives-other-plug-in.py`.
