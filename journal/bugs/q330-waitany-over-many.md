# Q330: `MPI_Waitany` is slow over thousands of long sends to one rank

- **Found by** independent testing of [flow control](../flow-control.md). Format 8 does not have it.
- **How it shows.** Ending 12,000 sends of 64 KiB to one rank by `MPI_Waitany` takes 4.1 to 4.5 s, where it took 0.35 s. `MPI_Testany` takes 0.4 s. Those are two runs each, on a loaded host.
- **Cause,** by reading. `request::end_in_order` asks `pacing::receiver_of_send` about every open request in each call, and that searches two trees.
- **Fix.** None yet. A list of receivers by the account's number would need no search.
- **Test.** `tests/bugs/mpi/waitany-over-many.py`.
