# Q28: `check` takes its own kills for a lack of memory

- **Found by** independent testing with users' programs.
- **How it shows.** The program computes for seconds between two MPI calls. `check` asks whether memory is short, and may give no verdict.
- **Cause,** by reading. `lose_every_rank` in `cli/src/trial/mod.rs` kills at a fixed interval, and `cluster/recovery/crashes.rs` counts three kills without progress against the machine.
- **Test.** `tests/bugs/operations/check-blames-memory-for-its-own-kills.py` is expected to fail.

**Open.**
