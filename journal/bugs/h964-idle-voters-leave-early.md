# H964: idle coordinators exit at once when every machine has notice

- **Found by** independent testing of recovery, drains and coordinators.
- **How it shows.** Every machine of a pool gets a notice of 60 s while a job runs, and replacements come 2 s later. The coordinators that have no rank and no copy exit with 0 after 2 s, with their votes. The majority is gone for good, the newcomers cannot join, and the job stays paused until somebody runs `rebuild`. It first showed with 12 ranks on 7 machines and notices 0.3 s apart: the voters had shrunk to two, and the idle one left.
- **Cause.** `has_drained` in `agent/src/event_loop.rs` counts a vote as needed only `&& has_successor()`. With no successor the agent is idle and ends after `IDLE_DRAIN_LIMIT`, so the wait for a newcomer in `Notice::time_to_drain` serves only machines with ranks or copies.
- **Fix.** While a job runs, a machine that the fold names as a voter stays until it is replaced, or until 3 s before its deadline (`Machine::has_needed_seat`). So stopping a whole pool under a job takes that long on every coordinator.
- **Test.** `tests/bugs/histories/idle-voters-leave-early.py`.
