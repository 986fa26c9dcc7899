# E45: stdout that went through `tee` was lost

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** After `popen("tee log", "w")` and a `dup2` of that onto stdout, the job printed nothing. The code was 0.
- **Cause.** A filter's output was printed at its end to the rank's stdout of that moment, which was the filter itself, or closed.
- **Fix.** `popen` keeps duplicates of stdout and stderr for it. At the exit the youngest filter ends first, since it may print to an older one.
- **Test.** `tests/bugs/process/stdout-through-tee-is-lost.py`.
- **Cost.** Two descriptors from 1010 up for each open filter. Where `ulimit -n` leaves none, the output goes to the streams of the moment.
