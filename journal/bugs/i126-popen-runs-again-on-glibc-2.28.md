# I126: on glibc 2.28, a replay ran a finished `popen` again

- **Found by** running the bugs' scripts [on other glibcs](../other-glibcs.md).
- **How it showed.** One loss stopped the job, since that child would have appended twice.
- **Cause.** That `popen` forks, so the child could not leave its id in the rank's memory. And that `pclose` waits by a hidden function, so the collection went unseen.
- **Fix.** The id is then that of the thread's latest child, from `/proc`, and our `pclose` collects it. The id alone was not enough.
- **Test.** `tests/bugs/process/popen-runs-again-on-glibc-2.28.py`.
- **Cost.** None.
