# S61: full logs waited for a checkpoint that waited for a replay

**How it showed.** In the simulator's seed 10389, with a log budget of 300 bytes, a job stood still after a rescue from synced logs, and `status` said `running`.
With such budgets forced on `--blackout`, one seed in 2,400 did. It has not been seen on real processes.

**Cause.** A rank had repeated all that others had seen of it, and still had determinants to replay. The messages for those waited for room in their senders' logs.
Nothing could be saved before that replay had ended, so a rank that needed a checkpoint for its new holders stayed without. Roll calls took such a rank for one that is about to be saved,
and so the limit of the logs was never raised. They made an exception only for ranks that had yet to catch up.

**Fix.** The exception covers determinants that are yet to be replayed too (`RollCall::conclude`).

**Test.** `full_logs_do_not_wait_for_a_checkpoint_that_waits_for_a_replay` in the simulator has both seeds.

**Cost.** The limit may be raised where a repair would have freed the logs a little later.
