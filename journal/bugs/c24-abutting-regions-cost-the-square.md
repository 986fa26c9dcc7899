# C24: accesses to abutting regions of a dynamic window cost the square

**Found by** independent testing of the clients.

**How it shows.** 10,000 puts to 10,000 attached regions that abut, such as the elements of one array, take 3 s, and 0.01 s if the regions lie apart. 20,000 take over 12 s, where MPICH takes 0.04 s.

**Cause.** `Memory::locate` in `crates/mpi/src/window/memory.rs` follows abutting regions to the last, though the first already covers the access.

**Test.** `tests/bugs/mpi/abutting-regions-cost-the-square.py`.

Open.
