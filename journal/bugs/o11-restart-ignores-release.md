# O11: `restart` ignored `--release` for an archive of 36260a08

- **Found by** independent testing of the operator's tools, in a build that was not released.
- **How it showed.** The files were rolled back, and then the job failed.
- **Cause.** That build had another library and the same format, and `--release` counts only for an earlier format.
- **Fix.** The format is 4. Within one format, `restart` compares its library with the job's record. If they differ it heeds `--release`, and asks for it before any file changes unless [the archive has that build](../releases.md).
- **Tests.** `tests/bugs/process/upgrade-keeps-archives.py`, with format 3, and `tests/bugs/operations/restart-ignores-release-of-one-format.py`.
