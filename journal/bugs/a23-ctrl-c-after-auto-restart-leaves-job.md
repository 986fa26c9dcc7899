# A23: after an automatic restart Ctrl-C left the job running

- **Found by** independent testing of the operator's tools.
- **How it showed.** The launcher left with code 75.
- **Cause.** The launcher had become a plain `holdfast restart`, whose Ctrl-C only ends the launcher.
- **Fix.** It passes on that it began as `holdfast run`.
- **Test.** `tests/bugs/operations/ctrl-c-after-auto-restart-leaves-job.py`.
- **Cost.** None.
