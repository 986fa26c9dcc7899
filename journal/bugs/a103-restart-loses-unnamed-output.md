# A103: after `restart`, a file of `O_TMPFILE` could not get its name

- **Found by** independent testing of the operator's tools.
- **How it showed.** `linkat` gave `ENOENT`, so the output was missing.
- **Cause.** Its copy was made under a name and removed, and Linux links no such file.
- **Fix.** The copy is made by `O_TMPFILE`, where the file system has that.
- **Test.** `tests/bugs/operations/restart-loses-unnamed-output.py`.
- **Cost.** None.
- **Left.** The copy lies in the job's directory, so a link on another file system fails with `EXDEV`.
  `restart-loses-unnamed-output-elsewhere.sh` shows that, and is expected to fail.
