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
- **The pool itself ends a job** at a loss under `--protect none`, when it gives up a rank's copies, and at corrupt memory; a local pool's launcher does at a replay that differs. None waits for the output.
  The machines now keep what is unpublished, and the launcher fetches it at once, or `attach` later (`unprotected-loss-drops-output.py`, `pools-end-drops-output.py`).
  They leave out a stream whose replay has not matched, and what the gate holds unless only copies were lacking.
  The launcher makes the writes whose calls had returned, while its lease lasts (`unprotected-loss-drops-writes.py`).
  The simulator's `kept_output` tests what is kept, and every seed compares that with what was published.
- **Rejected.** Leaving that end to the launcher too: stored cluster logs are folded by today's rules, so old jobs would come back to life.
- **Without a launcher, and at `cancel`.** Those writes were lost, as were the unread lines of a job that had halted. The machines now keep all of it until [a launcher, `cancel` or `attach` has delivered it](../last-writes.md).
  The tests are `loss-without-launcher-drops-writes.py`, `ended-job-delivers-last-writes.py` and `cancel-keeps-halted-jobs-output.py`.
- **The kept output had one copy,** on the rank's machine. It now has [three](../last-writes.md#three-copies) (`last-output-outlives-machine.py`).
  A machine that is destroyed before it has made those takes its part along, and `attach` names it.
