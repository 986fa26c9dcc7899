# Q9: the launcher needed the ranks times their input of memory at a set

- **Found by** independent testing of the operator's tools, and a review of the design.
- **How it showed.** 48 ranks read one file of 32 MB. The launcher reached its limit of 1 GB and aborted, where it needed 184 MB without an archive.
- **Cause.** The launcher's checkpoint had every untrimmed reply in memory, once for each rank, and writing it made two more copies. It was often taken before the ranks' trims had come.
- **Fix.** The checkpoint refers to the stored replies, which keep their space until it is written. It leaves out those that the ranks' own checkpoints have, and is written one reply at a time. Equal replies are written once. A restart lets them share their memory, and moves them to the store before its first record.
- **Test.** `a_checkpoint_has_a_reply_once_for_all_ranks_although_their_logs_are_trimmed_meanwhile` in `crates/launcher/src/archive_publisher.rs`.
- **Cost.** The replies of one interval stay on the launcher's disk during an upload. The encoding is the same, but in a set's checkpoint a stored reply now stands for an earlier one with that hash. That is part of format 8.
- **Left.** `restart` loads the checkpoint whole. So it needs twice the distinct bytes that ranks have read between their own snapshots and the commit.
