# A25: `check` ran a script in the original directory

- **Found by** independent testing of the operator's tools.
- **How it showed.** A script that goes to its own folder advanced the real restart file three times.
- **Cause.** Only the working directory was turned to the copy.
- **Fix.** A script in the directory is started from the copy, and [the original is read-only](a6-check-overwrites-real-restart.md).
- **Test.** `tests/bugs/operations/check-runs-script-in-original.py`.
- **Cost.** None.
