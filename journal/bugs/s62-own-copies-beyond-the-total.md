# S62: own copies took more disk than is promised

**How it showed.** By reading. With [S11](s11-last-checkpoint.md)'s own copies, a job that set no limit could take six times its ranks' memory beside `--log-disk`, where P53 allows four.

**Fix.** Own copies always come out of `--log-disk`, and must leave the logs half of it or as much as their budget of memory (`quota.rs`).
The default is six budgets, each a quarter of the machine's memory. So they fit for ranks that take five eighths of that; placement reckons with three eighths.

**Test.** `recovery/three-images.py` gives its agents a budget that leaves no room for own copies, and allows four images on a disk.

**Cost.** Logs have less disk, down to a sixth, so large ranks that send much are checkpointed sooner. Still larger ranks, or those on agents with a small `--log-budget`, have no own copy
unless `run --log-disk` makes room.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
