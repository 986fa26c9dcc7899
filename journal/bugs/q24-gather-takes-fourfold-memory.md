# Q24: a gather takes four times MPICH's memory

- **Found by** independent testing of MPI calls.
- **How it shows.** Over 16 ranks gather much data. The ranks keep about four times the memory that they need under MPICH.
- **Cause,** by reading. `collective/gather.rs` joins whole bundles at each level, and the private heap keeps them.
- **Test.** `tests/bugs/operations/gather-takes-fourfold-memory.py` is expected to fail.

**Open.**
