# A144: `attach` missed a temporary file that the job had removed

- **Found by** independent testing of the fixes.
- **How it showed.** After a reboot it refused, and named a file in a folder that the job had renamed and deleted.
- **Cause.** The fix of A107 went by the old names.
- **Fix.** Those are forgotten when their folder is renamed.
- **Test.** `tests/bugs/power/attach-misses-file-that-job-removed.py`.
- **Cost.** The loss of such a file goes unnoticed.
