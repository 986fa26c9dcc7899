# S15: output came to rely on a log that one disk had

**How it showed.** A rank's machine and one holder were given up. While the rank was being fetched from the other holder, that was destroyed, and the pool lost power.
The first two came back with their disks, and the job waited for copies for good. One seed of the suite had it (391, with few decrees kept), and 22 of 600 that aimed at it.

**Cause.** A running rank gives its log to new holders at once, but a rank that is being restored does so only when it starts. Roll calls meanwhile called everything stable,
although the end of that log was on one disk. The disks that came back were then rightly refused as older than the output.

**Fix.** While a rank is being restored from its only replica, and for one roll call more, the watermarks of stability stand still (`Tally::unreplicated`).
A global rollback can then cut where the returning disks are whole.

**Test.** `to_the_pool_and_for_good_to_the_only_holder_that_a_rank_is_being_restored_from` in the simulator lost the job in 2 of 60 timings.

**Cost.** After a machine and one of its holders are lost together, survivors' output, checkpoints and moves wait until the rank has been fetched. Answers to roll calls have a new field.

**A rank that waits for a machine** held nothing up, although its log has one replica until it is [repaired](s2-paused-job-loses-copies.md). The same faults then lost the job
(`…_the_only_holder_of_a_rank_that_waits_for_a_machine`). Now the watermarks stand still until that repair is done, which takes 5 s and a transfer (`Post::awaits_second_replica`).
Where the pool has no machine for a second replica they do not, unless the job is below its minimum ([S381](s380-waiting-rank-with-one-replica.md)): one that may run on one machine has asked to rely on one disk.

**Not taken.** Crediting the returning disks by where their logs end. In seed 391 the last determinant was on none of them.

**Seeds.** With this fix and that of [S14](s14-unused-last-checkpoint.md), all of the suite's random seeds passed, before later changes to joining. Of the 1,200 aimed seeds only the 26 that had failed were
run again, and no campaign of fresh seeds was run. `--direct` seed 184 ends after 385 of its 400 s: with a log of 300 bytes it takes a checkpoint for each step, and never stalls.

**Attacked** by reading, and by the 5,000 seeds of [S2](s2-paused-job-loses-copies.md#without-a-majority), in almost half of which all ranks went back. They did not aim at this fix, and found nothing in it.
