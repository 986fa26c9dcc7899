# K160: a passing read error made a restore give up sound copies

- **Found by** independent testing of the core.
- **How it showed.** Both holders' reads gave `EIO` for 20 ms as a lost rank was fetched. The job waited for good, or with `--wait-for-copies` ended and deleted both copies.
- **Cause.** A failed read counted as damage, and two such answers strike a holder's copy off until its agent restarts.
- **Fix.** A failed read is an answer of its own. It prompts read repair, but counts as damage only after a minute of tries (`local_rank/restore.rs`).
- **Tests.** `tests/bugs/operations/passing-read-error-strands-rank.py`, and `copies_that_cannot_be_read_for_a_while_are_not_given_up` in the simulator.
- **Cost.** If both holders have a bad sector, other copies are sought a minute later.
- **Rejected.** Never giving up, since an own copy or a former holder's counts only once the rank is unavailable.
- **Left.** By reading, after a longer outage of both holders their agents must be restarted.
