# A19: attach feeds own stdin

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** A job that was launched with `/dev/null` reads the stdin of `attach`. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. `Input::restore` returns early for `Origin::Nothing`.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
