# S14: a last checkpoint lost a job that a returning holder would have saved

**How it showed.** A rank's machine was cut off, one holder restarted slowly, and the other was destroyed. The rank was rescued from its [last checkpoint](s11-last-checkpoint.md),
and the pool lost power before it had started. With the slow holder back, the job waited for copies for good. Before the fix of S11 it would have gone on from that holder.

**Cause.** A last checkpoint may depend on determinants that survivors have not yet put on disk. Its claim said that these had been relied on, so every other disk looked old.

**Fix.** A global rollback leaves out the last checkpoints that no process has started from, if it can do without them. Until a process has started, no repair passes one on.

**Test.** `to_the_pool_just_after_a_rescue_from_a_last_checkpoint` in the simulator lost the job in 35 of 40 timings.

**Cost.** Such a rank has one copy until its log is stable.

**What is left.** If both holders are destroyed, that same power cut loses the job, since no disk has what the last checkpoint depends on. That takes a machine without room for
[its own copy](s11-last-checkpoint.md#the-restart), and is then that bug and no other: the machine restarts while both holders are destroyed, a moment before the repair has made a copy that can be used.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
