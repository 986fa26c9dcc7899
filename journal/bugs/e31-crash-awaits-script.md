# E31: after a crash, a script kept the job for good

- **Found by** independent testing of the fix of [E9](e9-crash-skips-rest-of-script.md). It was not released.
- **Cause.** The job's end waited without limit for a script, which waited for another rank's.
- **Fix.** The script is killed after 20 s, and the launcher says so.
- **Test.** `tests/bugs/process/crash-awaits-script-for-ever.py`.
- **Cost.** A longer script does not finish.
