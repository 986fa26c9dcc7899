# Q19: a large state of the pool aborts agents

- **Found by** an independent review of the code.
- **How it shows.** The jobs that a pool remembers have 64 MiB of options in all. `status` makes the agent that answers abort.
- **Cause,** by reading. The fold and the recent entries are bounded by count alone, and `Links::reply` asserts that a reply has at most 64 MiB.
- **Test.** `tests/bugs/operations/long-list-of-jobs-aborts-agents.py` is expected to fail.

**Open.**
