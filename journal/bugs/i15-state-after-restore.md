# I15: state after restore

**Who found it.** Independent testing of the core, at 36260a08.

**How it showed.** A restore or move joins the packets that wait in a pipe with `O_DIRECT`. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `save_pipe` keeps only the bytes.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
