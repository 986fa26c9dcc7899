# Q25: each freed `MPI_Issend` keeps memory

- **Found by** independent testing of MPI calls.
- **How it shows.** A program frees the requests of `MPI_Issend`, or never frees the results of `MPI_Comm_group`. Each call keeps up to 200 bytes for good.
- **Cause,** by reading. Waits for named senders never read the acknowledgement (`rank/src/streams.rs`), and each group is a new object.
- **Test.** `tests/bugs/operations/memory-grows-with-every-call.py` is expected to fail.

**Open.**
