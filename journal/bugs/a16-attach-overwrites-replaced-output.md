# A16: attach overwrites replaced output

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** If another file has taken the name of an open output, `attach` writes into that file. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `reopening.rs` skips the check of identity if `is_empty` is set, which seems to be stale.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
