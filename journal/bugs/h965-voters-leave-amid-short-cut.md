# H965: coordinators with notice exit with their votes during a short cut

- **Found by** independent testing of recovery, drains and coordinators.
- **How it shows.** Three coordinators are cut off for some seconds, and get a notice of 60 s meanwhile. Five other machines stay. All three exit with 0 within 5 s. When the network is back the majority is gone for good, and the job stays paused until somebody runs `rebuild`.
- **Cause.** `is_voting` in `agent/src/coordination.rs` is `is_serving`, which is false whenever the seat is out of touch with a majority. So `has_drained` in `agent/src/event_loop.rs` takes a voter for idle just when the majority depends on it. `may_leave` in `protocol/src/machine/membership.rs` uses the same flag.
- **Fix.** That of [H964](h964-idle-voters-leave-early.md), whose rule goes by the fold and not by whether the seat serves just now.
- **Test.** `tests/bugs/histories/voters-leave-amid-short-cut.py`.
