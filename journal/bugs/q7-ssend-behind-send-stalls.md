# Q7: a synchronous send behind a plain one stalls

- **Found by** independent testing of MPI calls.
- **How it shows.** A synchronous send follows a plain one to the same rank. It can wait 250 ms, although both receives are posted.
- **Cause,** by reading. `is_awaited` in `rank/src/streams.rs` sees only the next message, so the rest waits for `PATIENCE`.
- **Test.** `tests/bugs/operations/ssend-behind-send-stalls.py` is expected to fail.

**Open.**
