# A22: restart loses removed fifo

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** `restart` does not put back a removed FIFO. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `before_removal` does not log FIFOs.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
