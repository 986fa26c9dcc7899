# S811: a job that syncs, on disks without room for own copies, may halt although every machine is back

**How it shows.** In the simulator, a job that syncs its determinants waits for one copyset, which has lost power. Meanwhile both holders of another rank lose power, and its machine stands still until it is given up.
That machine takes a [last checkpoint](s11-last-checkpoint.md). All return with sound disks, but the rescue falls short, and the job halts for `--go-back`.

**Cause.** A last checkpoint claims as relied on all that it depends on, which no roll call may have settled. A rescue takes the highest claim of any disk for a completed roll call (`Rescue::relied_on` in `pool/rescue.rs`),
even that of a last checkpoint which it leaves out, since a holder is back. So every synced log looks old, and none is trusted.

**Test.** `recovery/syncing-job-without-room-halts-though-all-are-back.sh`. Without the fix 11 of its 16 timings fail.

**Fix.** A rescue ignores the claim of a last checkpoint that it leaves out. Of 600 seeds that add old and empty disks and a power cut during the rescue, 89 halted needlessly before, and none does with it.
None gave a wrong answer.

One that is needed must still count, or a rollback after a failed verification could cut the logs below what it depends on. That was found by reading.

**Cost.** None.

**Attacked** with over 1,100 seeds that mix a last checkpoint with old, empty and damaged disks, and a power cut after the rescue. None gave a wrong answer. In 19, with two to four harmed disks, the job is lost though the
checker expects it to go on, just as without the fix. Of 147 that were run both ways, two differ: they waited until the user gave up, and now halt and complete after `--go-back`.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
