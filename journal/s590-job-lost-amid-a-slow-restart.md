# S590: a job that syncs was lost to faults amid a slow restart

**How it showed.** In the simulator, a job with `--sync-determinants` is restarted from a slow archive. A holder of a rank that is still being read reboots. Then the rank's machine reboots
while the other holder is destroyed. The job waited until its user gave up, and ended with code 1, though copies remained. So it was in 13 of 80 timings. No output was wrong.

**Cause.** The rescue rightly fell short, for a rank of the destroyed machine. The global rollback that followed waited for the first rank, whose remaining holder had missed a roll call.
The log that its own machine had synced was current, but only a rescue lent such a log.

**Fix.** A rollback keeps the list of synced logs that the rescue before it found to lack nothing. If it has no usable log of a rank, that machine lends its own, as far as it is settled
(`rollback_needs_log`). All 80 timings complete.

**What was not kept.** Lending every synced log of the present epoch saves all 80 too. But it skips the rescue's check of write numbers, by which an old disk shows.

**What is left.** A rollback that no rescue has judged the logs for, as when no rank survives, still uses only holders' logs and own copies. So does one during which the machine restarts again.
No test is known that loses a job so.

**Attacked** with about 2,500 scenarios that add reboots, cuts, pauses and old disks, each with and without the loan. None gave a wrong answer, and none was lost only with it.

**Open.** If the rank's own machine comes back with an old disk, the job still waits for good, though the checker finds that copies remain: 58 of 462 such scenarios. It is right not to lend that log.
Whether the other copies would do has not been established, and no fix has been tried. `a_job_that_syncs_outlives_an_old_disk_and_a_destroyed_holder_amid_a_slow_restart` is expected to fail.

**Test.** `a_job_that_syncs_outlives_two_reboots_and_a_destroyed_holder_amid_a_slow_restart` in the simulator's `archives`.

**Cost.** One more list in the ledger's state of a rollback, which changes the format of a snapshot that is taken during one.
