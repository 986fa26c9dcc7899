# A20: restart stops halfway in read only folder

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** `restart` removes results and then fails, if the job has made a folder writable and read-only again. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `before_mode` logs only the first `chmod`, and the dry run misses that.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
