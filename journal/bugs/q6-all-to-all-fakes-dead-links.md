# Q6: a large all-to-all passes for dead links

- **Found by** independent testing of the system's limits.
- **How it shows.** An exchange keeps the links busy for many seconds. The job says that machines cannot reach each other, and a restore may wait behind the exchange.
- **Cause,** by reading. `channel/outbound.rs` copies all that has credit into the link's one queue, and pings wait behind it.
- **Test.** `tests/bugs/limits/all-to-all-fakes-dead-links.py` is expected to fail.

**Open.**
