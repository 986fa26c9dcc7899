# I17: state after restore

**Who found it.** Independent testing of the core, at 36260a08.

**How it showed.** A restore drops a blocked `SIGTERM` that the rank has sent itself. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `NOT_KEPT` drops it as a machine's shutdown, whoever sent it.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
