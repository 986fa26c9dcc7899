# A18: restart mixes two versions of open input

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** After `restart`, an open input that was replaced gives bytes of both versions. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `closed_for_rollback` sets `Source::Any`.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
