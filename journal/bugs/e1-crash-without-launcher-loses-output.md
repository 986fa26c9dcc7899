# E1: a crash while the launcher was away lost all unpublished output

- **Found by** independent testing with recorded histories.
- **How it showed.** The launcher got SIGTERM, rank 0 printed and wrote 1,000 lines, and another rank called `abort()`. `attach` gave none of them.
- **Cause.** The crashed rank's machine [left the job's end to the launcher](l16-open-files-cut-short-by-crash.md) only if that was heard, and only for 15 s.
  Otherwise its log entry ended the job, and the pool deleted the logs.
- **Fix.** Only a launcher ends such a job, once it has [published all output](e2-abort-drops-output.md). Without one the job pauses and asks for
  `attach`, as it does after an exit. That now holds for a rank that is killed under `--protect none` too. If the crashed rank's machine is lost
  meanwhile, the rank gets another try.
- **Test.** `tests/bugs/process/crash-without-launcher-loses-output.py`.
- **Cost.** The job keeps its slots until it is attached or cancelled.
- **Under `--protect none`** the pool itself ends the job at a loss, so a slow reader lacked what the survivors had printed. Their machines now keep that for ten minutes,
  and the launcher fetches it at once (`unprotected-loss-drops-output.py`).
- **Rejected.** Leaving that end to the launcher too: stored cluster logs are folded by today's rules, so old jobs would come back to life.
- **Still open.** Unpublished output is lost if the pool ends a protected job, as when every copy of a rank is lost or its shared memory is corrupt; and so are an unprotected one's pending writes to files.
