# Q7: a synchronous send behind a plain one stalls

- **Found by** independent testing of MPI calls.
- **How it shows.** A synchronous send follows a plain one to the same rank. It can wait 250 ms, although both receives are posted.
- **Cause,** by reading. `is_awaited` in `rank/src/streams.rs` sees only the next message, so the rest waits for `PATIENCE`.
- **Fix.** After a synchronous message, a waiting rank serves that sender's next 16 messages at once, if it has receives posted for it.
- **Test.** `tests/bugs/operations/ssend-behind-send-stalls.py`.
- **Cost.** Each message that is so served out of turn is recorded. The first such stall on a stream remains, and so does one behind more than 16 plain sends.
