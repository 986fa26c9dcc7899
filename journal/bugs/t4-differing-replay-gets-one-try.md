# T4: a replay that differed got one try

- **Found by** a review of the design.
- **How it showed.** A race between threads that came out otherwise once ended the job, while a crash got three tries.
- **Cause.** Any difference was entered in the cluster log as the job's failure.
- **Fix.** The rank's machine ends the process and reports a crash (`local_rank/failure.rs`), so the rank gets three tries for each
  checkpoint, the last on another machine. Each is compared with all that receivers and the launcher have, so one that matches is a true run.
  The launcher warns of each try, and `holdfast check` calls such a program unsafe even if a try matched. The simulator fails any
  seed in which a repeatable program needs another try.
- **Tests.** `tests/bugs/process/differing-replay-is-tried-again.py`, and the simulator's `unrepeatable`.
- **Cost.** A program that always differs is stopped after three replays instead of one.
- **No second try** is made once the replay has taken a snapshot or has moved, since its checkpoint might have the difference behind it;
  under `--protect global`; or when a guard refuses to run a child again.
- **The halt.** At first the third difference still ended the job, and deleted its checkpoints. Now the job halts, and its launcher decides. On a local pool, in `check`
  and under `--auto-restart` it ends the job with 1. Otherwise it leaves with 69, and each `attach` gives two more tries where those are safe
  (`differing-replay-keeps-checkpoints.py`). A halted job keeps its machines' memory and disk until it is cancelled.
- **Refused replays.** A guard's stop was an abort, which deleted the checkpoints. It now halts the job too, and each `attach` gives one try
  (`refused-replay-keeps-checkpoints.py`). That is as safe as a second loss, since the rank is killed before it learns of the refusal.
- **The simulator's test of the halt fails 8 of 2,000 seeds,** none of them among its own 100. A try there matches one time in four, and those seeds had 17 to 22 tries, of which all but the last had differed.
  That is the expected share: (3/4)^19 is 0.4%. The job halts and says so after every two or three tries. But the checker of progress adds up the seconds between halts, and objects beyond 30.
- **Rejected.** `--go-back` as the way on, since a receiver's checkpoint may hold bytes that its sender must still repeat.
- **Open.** Ranks that were lost together do not try again together.
