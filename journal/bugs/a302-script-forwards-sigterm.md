# A302: a script passes a stranger's SIGTERM on

- **Found by** independent testing of the fix of [R432](r432-forwarded-sigterm-cuts-job-short.md). It is older than that.
- **How it shows.** A rank is started by a shell script with `trap 'kill $solver' TERM`, or by such a Perl wrapper. A process outside the job sends `SIGTERM` to the script. The program's handler runs, and the job stops early with code 0.
- **Likely cause,** from the process tree. Scripts run at the launcher, so they are not among the rank's ancestors, by which `describe_signal` knows a wrapper.
- **Test.** `tests/bugs/process/script-forwards-sigterm.py`.

Open.
