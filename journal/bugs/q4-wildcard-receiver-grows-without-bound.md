# Q4: a wildcard receiver grows without bound

- **Found by** independent testing of the system's limits.
- **How it shows.** A rank receives with `MPI_ANY_SOURCE` and a step's tag, and some senders run ahead. The rank takes all later messages into its own memory.
- **Cause,** by reading. A blocking receive moves all later messages into the heap. `POLLED_MAX` in `mpi/src/unexpected.rs` limits only polls.
- **Test.** `tests/bugs/limits/wildcard-receiver-grows-without-bound.py` is expected to fail.

**Open.**
