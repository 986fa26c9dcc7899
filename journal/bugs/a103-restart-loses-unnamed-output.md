# A103: after `restart`, a file of `O_TMPFILE` could not get its name

- **Found by** independent testing of the operator's tools.
- **How it showed.** `linkat` gave `ENOENT`, so the output was missing.
- **Cause.** Its copy was made under a name and removed, and Linux links no such file.
- **Fix.** The copy is made by `O_TMPFILE`, where the file system has that.
- **Test.** `tests/bugs/operations/restart-loses-unnamed-output.py`.
- **On another file system.** The copy lies in the job's directory, so a link elsewhere failed with `EXDEV`. The launcher now copies it there, and the ranks go on with that (`restart-loses-unnamed-output-elsewhere.sh`).
- **Cost.** That second copy. Such a link also succeeds where the original's would have failed with `EXDEV`.
