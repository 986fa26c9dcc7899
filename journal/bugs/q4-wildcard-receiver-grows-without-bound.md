# Q4: a wildcard receiver grows without bound

- **Found by** independent testing of the system's limits.
- **How it shows.** A rank receives with `MPI_ANY_SOURCE` and a step's tag, and some senders run ahead. The rank takes all later messages into its own memory.
- **Cause,** by reading. A blocking receive moves all later messages into the heap. `POLLED_MAX` in `mpi/src/unexpected.rs` limits only polls.
- **Fix.** Unexpected messages count against their [sender's lead](../flow-control.md). The rank grew to 31 MiB where it had grown to 838, on a loaded host.
- **Test.** `tests/bugs/mpi/senders-keep-near.py`, and `tests/bugs/limits/wildcard-receiver-grows-without-bound.py`, which first showed it.
- **Cost.** The rank may still hold a lead of each sender, and one more for each second of its longest wait.
- **Still open.** `tests/bugs/mpi/lead-of-each-sender.py` shows the lead of each sender, and is expected to fail.
