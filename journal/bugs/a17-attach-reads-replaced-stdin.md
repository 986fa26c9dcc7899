# A17: attach reads replaced stdin

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** After `attach`, a rank reads a file that has replaced its unread stdin. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `Source::resume` checks only the bytes that were read.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
