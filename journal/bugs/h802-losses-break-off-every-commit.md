# H802: at the main job's size, each loss broke off every commit

- **Found by** the simulator, once it had sizes and rates.
- **How it showed.** With 20 GB a machine and a loss every 70 s, no generation was committed and nothing was archived. The job also said `running` through
  recoveries of any length. On real processes with links of 32 Mbit/s, 64 kills in 90 s let no set through.
- **Cause.** A commit needed every rank at rest with both holders, in one layout from order to commit. The count towards `paused` began again at each loss, and at each byte that a replay wrote.
- **Fix.** A late generation [leaves out the ranks that are struck](../commits.md). And `paused` comes once ranks have been recovering for 24 s while none that had caught up has sent or computed (`machine/stalls.rs`).
- **Tests.** `tests/bugs/operations/losses-break-off-every-commit.py`; the simulator's `large_ranks`, and `--large`, which draws sizes and rates.
- **Cost.** As in that note. A long replay that everybody waits for shows as a pause.
- **Later.** 4 of 400 seeds of `--large` still said `running` for over 30 s, and seed 1722 for 61 s. There the root of the tree was lost after 21 s, and the power failed 18 s later. Each began the count again.
  A recovery of 8 s is now noted in the cluster log, and only 10 s of progress end the count (`machine/recovery_timer.rs`). `paused` comes after 20 s, since a launcher may need 8 more to miss the majority.
  That costs two log entries for such a recovery. Those seeds pass, and every mode's checker allows 30 s again.
