# Q6: a large all-to-all passes for dead links

- **Found by** independent testing of the system's limits.
- **How it shows.** An exchange keeps the links busy for many seconds. The job says that machines cannot reach each other, and a restore may wait behind the exchange.
- **Cause,** by reading. `channel/outbound.rs` copies all that has credit into the link's one queue, and pings wait behind it.
- **Fix.** [Messages stay in the logs until their link has room](../credit.md). In the test an agent grew by 16 MiB in place of 66, and no pause was reported.
- **Cost.** None was measured.
- **Test.** `tests/bugs/limits/all-to-all-fakes-dead-links.py`, which is now smaller and also bounds the agents' memory.
