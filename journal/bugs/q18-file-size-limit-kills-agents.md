# Q18: under `ulimit -f`, a job kills the agents

- **Found by** independent testing of the system's limits.
- **How it shows.** Agents run under a `ulimit -f` below 512 GiB. They die as they get ranks, and the job waits.
- **Cause,** by reading. `Arena::create` gives its memfd 512 GiB, which raises `SIGXFSZ`.
- **Test.** `tests/bugs/limits/file-size-limit-kills-agents.py` is expected to fail.

**Open.**
