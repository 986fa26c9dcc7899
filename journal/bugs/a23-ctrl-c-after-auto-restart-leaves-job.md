# A23: ctrl c after auto restart leaves job

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** After an automatic restart, Ctrl-C leaves the job running. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `auto_restart.rs` executes a plain `restart`.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
