# K12: an own copy stayed a rank's only one while the job waited for other machines

- **Found by** independent testing of the core.
- **How it showed.** A rank's machine restarted as both holders were destroyed. Free disks got no copy in 30 s, and one more loss lost the job.
- **Cause.** A machine that offers an own copy or a hint becomes a former holder. Neither repairs nor hinted handoff copied from those.
- **Fix.** They do, while the rank has no live holder that is ready (`cluster/placement/repairs.rs`). A former holder may be stale, so it is not
  counted among the two copies that a repair makes.
- **Test.** `an_own_copy_is_passed_on_while_the_job_waits_for_another_rank` in the simulator's tests.
- **Cost.** A new kind of `Repair` entry, since older logs must fold as they did. If a former holder has only a log, the new holders ask it again every 5 s.
