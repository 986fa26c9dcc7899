# E81: a signal from outside ended a job through its script

- **Found by** independent testing of the fix of [E8](e8-scripts-signal-misses-program.md), which had caused it.
- **How it showed.** A `SIGHUP` to the launcher and all below it, or a `SIGKILL` to one stand-in, ended the job for good.
- **Cause.** Any signal to a stand-in counted as its script's, unless the launcher left at once.
- **Fix.** A `SIGHUP` is dropped within 30 s of the launcher's own. A `SIGKILL` counts only if the script has sent it, or after `SIGTERM` or `SIGINT`.
- **Test.** `tests/bugs/process/outside-signal-ends-scripted-job.py`.
- **Second fix.** At first the script's library announced its kills, which a static tool's were not (`static-tools-kill-misses-program.py`). Now the commands' filter picks each `SIGKILL`, so that and the guess about `timeout` are gone.
