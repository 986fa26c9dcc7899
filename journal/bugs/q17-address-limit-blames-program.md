# Q17: under `ulimit -v`, large messages end the job

- **Found by** independent testing of the system's limits.
- **How it shows.** Agents run under `ulimit -v`, and a machine's messages in flight exceed an eighth of it. The job ends with code 1, and the message blames the program.
- **Cause,** by reading. All ranks share a mapping of an eighth of the limit, and running out of it passes for damage (`shm/src/arena.rs`).
- **Test.** `tests/bugs/limits/address-limit-blames-program.py` is expected to fail.

**Open.**
