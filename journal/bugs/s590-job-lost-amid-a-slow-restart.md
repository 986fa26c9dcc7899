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

**With an old disk** on the rank's own machine the job still waited for good, since that log must not be lent. The cause lay earlier. Nothing becomes stable while a rank is restored from its only
replica ([S15](s15-log-on-one-disk.md)), but a rank that was read from the archive for the first time was exempt. So roll calls made the holder that rebooted look old. The exemption is gone
(`Share::has_unreplicated`). Of 200 timings 117 had lost the job, and of 200 with other delays and disks 27; now none does. One of 1,500 with a second burst still did: a rank was read again after a rollback, lost one of three holders, and then the disks of the other two went back.
So a rank that waits for the archive holds stability up whenever a holder of it is not ready, however many others are.

**Tests.** `a_job_that_syncs_outlives_two_reboots_and_a_destroyed_holder_amid_a_slow_restart` and the three after it, in the simulator's `archives`.

**Cost.** One more list in the ledger's state of a rollback, which changes the format of a snapshot that is taken during one.
If a rank loses a holder while it is read from the archive, the others' output waits until it has started.

**Attacked again** after that with 2,000 scenarios on three to six machines, with up to three faults of eight kinds amid a restart or a first start, and with six real `restart`s that each lost a machine at once. All jobs ended rightly.

**Attacked** in its last form by reading, and with 17,000 fresh seeds, none of them aimed at it. Nothing was found.
