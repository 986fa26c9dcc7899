# C23: puts into two windows cost the square of their number

**Found by** independent testing of the clients.

**How it shows.** Puts that alternate between two windows before their fences take 2.3 s for 40,000 each, and 0.07 s window by window. 100,000 each take over 12 s, where MPICH takes 0.2 s.

**Cause.** `close_epoch` in `crates/mpi/src/window/active.rs` posts a receive for each operation, and `Unexpected::find` in `unexpected.rs` searches the sender's whole queue each time, which holds all that has come for the other window.

**Test.** `tests/bugs/mpi/two-windows-cost-the-square.py`.

Open.
