# Y4, Q23: followers made ranks miss their notices

- **Found by** independent testing of a tree that had [followers](../followers.md).
- **How it showed.** Three machines that held for each other got 30 s of notice, with 11 s of state for each link. Saved work was lost in 11 runs of 20 (Y4).
  With steps of 40 s, a rank reached an MPI call 5 s into its notice, and was lost all the same (Q23).
- **Cause.** A moving rank ran on while its follower caught up, and halted only at a later safe point. Until then its image saved nothing, and it shared the link with the rank's first copy.
- **Fix.** There are no followers. A rank halts at the first safe point, and a doomed one only when [its first copy](../notices.md#doomed-ranks) is done.
  Saved work was then lost in none of 10 runs, with 11 and 13 s of state, and the rank with long steps moved after 5 s.
- **What remains.** A doomed rank crosses its link twice, as a copy and then as a move. In those runs at most four of nine ranks had moved after 30 s, and the others replayed.
  Commit da218ec9 made no first copies and moved all of them in 13 to 25 s, but lost ranks for good with [a little more state](h900-notice-to-a-copyset.md).
- **Tests.** `tests/bugs/operations/notice-to-a-copyset.py`, and `notices.rs` among the simulator's tests.
