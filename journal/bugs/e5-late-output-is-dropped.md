# E5: what was printed after a script's or command's end was dropped

- **Found by** independent testing of files and commands.
- **How it showed.** With `exec > >(sort)` and `exec ./model`, none of 20,000 lines came. The job ended with 0.
- **Cause.** Such output travels in the reply to a rank. After the last reply, the launcher threw the rest away.
- **Fix.** The launcher keeps the rest, and prints it when the job ends.
- **Test.** `tests/bugs/process/late-output-is-dropped.py`.
- **Cost.** That output stays in the launcher's memory until then.
- **Still open.** It is lost if the launcher is replaced. Other lines may come amid one that straddles the script's end.
