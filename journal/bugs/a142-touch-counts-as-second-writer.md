# A142: `touch -c` counted as a second writer

- **Found by** independent testing of the fixes.
- **How it showed.** With `--archive`, a job was stopped whose ranks all refreshed one temporary file.
- **Cause.** The fix of A102 reports that call as an open for writing.
- **Fix.** Such a report has `O_PATH`, and then counts as no writer.
- **Test.** `tests/bugs/operations/touch-counts-as-second-writer.py`.
- **Cost.** None.
