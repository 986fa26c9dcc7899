# E5: what was printed after a script's or command's end was dropped

- **Found by** independent testing of files and commands.
- **How it showed.** With `exec > >(sort)` and `exec ./model`, none of 20,000 lines came. The job ended with 0.
- **Cause.** Such output travels in the reply to a rank. After the last reply, the launcher threw the rest away.
- **Fix.** The launcher keeps the rest, and prints it when the job ends.
  If another launcher may come, it is kept among the job's records: by the command's waiter, or by a thread that does the same for a script.
- **Tests.** `tests/bugs/process/late-output-is-dropped.py` and `attach-drops-late-output.py`.
- **Cost.** That output stays in memory and on the disk until then. Other lines may come amid one that straddles the script's end.
- **Left.** What a script has left running [ends with its launcher](l14-script-lost-with-launcher.md). That was silent after `exec ./model`; the job now says so, and its code is 1.
