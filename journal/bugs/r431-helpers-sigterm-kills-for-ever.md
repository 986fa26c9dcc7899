# R431: SIGTERM from a rank's own helper kills every replay

- **Found by** independent testing of the fix of H961, which caused it.
- **How it shows.** A detached watchdog (`fork`, `setsid`, `fork`) sends its rank SIGTERM. Or a child does while the rank blocks that, and is collected before it is unblocked. The rank dies, and so does each replay, since the helper runs again. The job is paused for good: "rank 0 is killed again and again, by signal 15; is memory short?". Before that fix the handler ran and the code was 0.
- **Cause.** `is_family` in `rank/src/signals/origin.rs` takes a living descendant in another group for a stranger. For a sender that has ended it asks `has_had_children`, which is false once the last child has been collected.
- **Test.** `tests/bugs/process/helpers-sigterm-kills-for-ever.py`.
- **Fix.** See [H961](h961-shutdown-cuts-job-short.md), whose first version had caused it.
