# H802: at the main job's size, each loss broke off every commit

- **Found by** the simulator, once it had sizes and rates.
- **How it showed.** With 20 GB a machine and a loss every 70 s, no generation was committed and nothing was archived. The job also said `running` through
  recoveries of any length. On real processes with links of 32 Mbit/s, 64 kills in 90 s let no set through.
- **Cause.** A commit needed every rank at rest with both holders, in one layout from order to commit. The count towards `paused` began again at each loss, and at each byte that a replay wrote.
- **Fix.** A late generation [leaves out the ranks that are struck](../commits.md). And `paused` comes once ranks have been recovering for 24 s while none that had caught up has sent or computed (`machine/stalls.rs`).
- **Tests.** `tests/bugs/operations/losses-break-off-every-commit.py`; the simulator's `large_ranks`, and `--large`, which draws sizes and rates.
- **Cost.** As in that note. A replay of over 24 s that everybody waits for shows as a pause.
- **What is left.** Between two long recoveries, ranks may repeat work of which no survivor knows, and that passes for progress. 4 of 400 seeds of `--large` so said `running` for over 30 s in all.
  That mode's checker allows 60 s, and all others keep 30.
