# K105: a hung disk took hints, and passed for a copy

- **Found by** independent testing of the core.
- **How it showed.** Without a majority, one survivor's disk hung. The other handed a rank's last copy to none of three replacements, and its loss lost the job.
- **Cause.** A hint counts while it is on its way, and only a write that failed made a machine's copies cease to count.
- **Fix.** So does a write that has not ended in 8 s (`replica/hints.rs`).
- **Test.** `a_hung_disk_passes_for_no_copy_without_a_majority` in the simulator.
- **Cost.** A disk that is only slow may cause one more copy.
