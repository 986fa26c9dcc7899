# K7: after SIGTERM, an agent exited before its copy was replaced

- **Found by** independent testing of saved work and membership, by reading.
- **How it showed.** With slow links, a drained machine left a rank with two copies of its checkpoint instead of three.
- **Cause.** The protocol kept the machine in the pool until the rank's new machine had its own copy, but the agent gave up waiting for that after 2 s.
- **Fix.** Such a copy counts as a need, like a rank or a holder's copy, within the same limit of 120 s.
- **Test.** `tests/bugs/operations/agent-exits-before-its-copy-is-replaced.py`.
- **Cost.** The agent exits later by the rest of that transfer.
