# S590: a job that syncs is lost to faults amid a slow restart

**Open.**

**How it showed.** In the simulator, a job with `--sync-determinants` is restarted from a slow archive. A holder of a rank that is still being read reboots. Then the rank's machine reboots
while the other holder is destroyed. The job waits until its user gives up, and ends with code 1, though the checker finds that copies remain. So it is in 13 of 80 timings. No output was wrong.

**Cause.** In the trace of seed 0 the rescue falls short. The global rollback that follows waits for a rank whose remaining holders have missed a roll call. Probably that is because only a rescue lends
the log that a rank's own machine has synced (`lend_journals`).

**Way out.** The archive is kept after an end with code 1, so `restart` should work again. The test does not try that.

**Test.** `a_job_that_syncs_outlives_two_reboots_and_a_destroyed_holder_amid_a_slow_restart` in the simulator's `archives`, expected to fail.
