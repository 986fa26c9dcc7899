# T20: ranks of unlike size did not fit again where they had run

- **Found by** independent testing of the core.
- **How it showed.** Three machines each ran one rank of 50 MiB and two of 31. All returned from a blackout, and the job stayed paused with "no machine has the memory for rank 2".
- **Cause.** The fold places the largest ranks first, and moves nobody for another's sake. It put two large ones together. For the same reason a large lost rank waited beside machines that small ones filled by half ([T1](t1-one-large-rank-stops-a-shrink.md)).
- **Fix.** While a rank has no home, each seat searches for moves and trades that make room, and otherwise begins from the machines on which the ranks were last committed
  (`cluster/placement/repacking.rs`). It enters the new homes, once it has seen on a copy of the fold that they leave nobody without one.
- **Tests.** `tests/bugs/operations/blackout-repacks-unlike-ranks.py`, and two in the simulator's `unlike_ranks`.
- **Cost.** Some ranks move after their restore. Each machine keeps about 30 bytes a rank for such a job.
- **Rejected.** A better rule in the fold, since the cluster logs of earlier releases must fold as they did.
- **Left.** A newcomer starts before the ranks that make way have gone. If a machine's whole memory is too small for that moment, the job still pauses.
