# T1: one large rank kept a job from shrinking

- **Found by** independent testing of saved work and membership.
- **How it showed.** Rank 0 had 120 MiB and the others next to nothing. After one loss the job paused with "no machine has the memory for
  ranks 9-11", beside machines of 1 GiB that were nearly empty.
- **Cause.** A commit recorded only the largest image, and placement took every rank of every job to be that large.
- **Fix.** A commit records each rank's size (`types/image_sizes.rs`), and placement counts bytes. The largest homeless rank chooses first,
  and one that fits in no machine's share goes to the least crowded machine that has the memory. Other jobs' ranks count with their own sizes.
  The same mistake was in the room for handed-on copies, the disk limits and the disk that checkpoints are reckoned to need.
- **Tests.** `tests/bugs/operations/one-large-rank-stops-a-shrink.py`, the simulator's `unlike_ranks`, and those in `cluster/placement/hosts.rs`.
- **Cost.** A commit has up to 1,024 runs of like ranks, about 8 KB, and one for most jobs. Roll calls carry about 6 bytes a rank while a
  generation is being sealed. A commit of format 3 still decodes, and folds as it did.
- **Rejected.** Listing only the few largest ranks, which fails for a coupled model whose halves differ.
- **Later.** Since [T20](t20-blackout-repacks-unlike-ranks.md), ranks that run are moved to make room for a large lost one.
- **What is left shows** in `tests/bugs/operations/large-rank-awaits-those-that-make-way.py`, which is expected to fail. No machine can start the large rank before a small one has left.
