# K104: a hung disk held up the repair of other ranks

- **Found by** independent testing of the core.
- **How it showed.** One disk hung, and the job paused. Three losses, 25 s apart, took a rank that had no copy there.
- **Cause.** Without roll calls the lost rank could not start, so its holders repaired it. They were given the hung machine, and a repair that never ended counted as a copy.
- **Fix.** The machine whose disk the job waits for is neither chosen nor counted (`cluster/placement/repairs.rs`).
- **Test.** `a_hung_disk_holds_up_no_repair_of_a_rank_that_cannot_start` in the simulator.
- **Cost.** A disk that is only slow may cause one more copy.
- **Left.** A job names one stall at a time, so by reading a second hung disk is still counted.
