# K104: a hung disk held up the repair of other ranks

- **Found by** independent testing of the core.
- **How it showed.** One disk hung, and the job paused. Three losses, 25 s apart, took a rank that had no copy there.
- **Cause.** Without roll calls the lost rank could not start, so its holders repaired it. They were given the hung machine, and a repair that never ended counted as a copy.
- **Fix.** The machine whose disk the job waits for is neither chosen nor counted (`cluster/placement/repairs.rs`).
- **Test.** `tests/bugs/operations/hung-disk-blocks-repairs.py`. Two scenarios for the simulator passed without the fix, and were dropped.
- **Cost.** A disk that is only slow may cause one more copy.
- **Left.** A job names one stall at a time, so a second hung disk is still counted.
- **What is left shows** in `tests/bugs/operations/second-hung-disk-blocks-repairs.py`, which is expected to fail. The rank stays at one copy.
