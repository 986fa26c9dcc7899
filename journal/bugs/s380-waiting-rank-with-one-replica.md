# S380, S381: a paused job came to rely on a log that one disk had

**How it showed.** Seeds 600455 and 384903, two of a million, waited for copies for good. In each a rank waited for a machine, since the job was below its minimum.
One of its holders had been given up and was back with its disk, and then the other was destroyed. Both are holes in the fix of [S15](s15-log-on-one-disk.md).

**Cause.** Roll calls went on with the one replica, and the survivors' checkpoints came to rely on them. The disk that was back was then rightly refused as too old.

- **S380** (600455). That disk counted as the rank's second copy, though it takes no part in roll calls. So no [repair](s2-paused-job-loses-copies.md) was due, however long the pause, and the watermarks did not wait for one.
- **S381** (384903). They did not wait while the pool had no machine for a second replica either. That was meant for jobs that may run on one machine, and this one asked for three.

**Fix.** For a rank that only waits for a machine, only holders that take part in roll calls count as copies (`Post::too_few_keepers`). And the watermarks stand still
while such a rank has one replica and the job is below its minimum (`Post::awaits_second_replica`).

**Tests,** in the simulator's `pauses`. `a_waiting_rank_whose_holder_has_restarted_gets_a_second_replica` lost the job in 12 of 20 timings,
and the faults of `a_job_below_its_minimum_does_not_come_to_rely_on_its_last_machine` in 16 of 20 with the first fix alone.
Seed 600455 now completes. Seed 384903 takes another course, and ends early with the loss of its coordinators.

**Cost.** One more repair in such a pause. Until it is done, or while a single machine is left, the survivors' last output and new checkpoints wait.

**Tried and undone:** letting a global rollback credit a log that ends where the inquest found the rank's to end, as a rescue does. That cured 384903, but 4 of the second test's 20 timings
still lost the job. In a like run that was read, the last determinants were on the destroyed disk alone.

**Attacked** by reading and with 3,820 aimed runs, with and without the fix: pools of one to five machines, each kind of protection, and full disks, dead links and power cuts around the repair.
No job fared worse, and six that were lost now complete.
