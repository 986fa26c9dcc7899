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
- **Open.** After the third difference the job still ends with code 1, and its checkpoints are deleted
  (`differing-replay-keeps-checkpoints.py`). A halt needs a way on, which `--go-back` is not. Ranks that were lost together do not try again together.
