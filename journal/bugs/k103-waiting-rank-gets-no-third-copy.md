# K103: a rank that waited for a machine had only two copies

- **Found by** independent testing of the core.
- **How it showed.** A loss took a job below `--min-machines`. Two more machines that went together 40 s later lost it.
- **Cause.** The third copy is on a rank's own machine, and this one had none.
- **Fix.** After 5 s such a rank gets a third holder, which is struck off once it runs (`cluster/placement/repairs.rs`).
- **Test.** `a_rank_that_waits_for_a_machine_outlives_both_of_its_holders` in the simulator.
- **Cost.** One more transfer of each such rank.
- **The drain.** Independent testing found that the third holder could not be drained while the job was below its minimum. It now enters `ReleaseHolder` once two holders that stay are ready,
  and no further copy can be made or is under way. That is a new entry, since stored logs must fold as they did (`third-holder-is-drained.py`, `the_third_holder_of_a_waiting_rank_can_be_drained`).
- **Left.** By reading, a rank that waits for returning disks, or has a machine and cannot start, is still kept at two. After a blackout its own copy is there uncounted, and a further one of every rank would slow the recovery.
- **What is left shows** in `tests/bugs/operations/stalled-rank-gets-no-third-copy.py`, which is expected to fail. There a hung disk keeps the rank from starting.
