# A21: attach changes umask

**Who found it.** Independent testing of the operator's tools, at 36260a08.

**How it showed.** After `attach`, a job's new files get the umask of `attach`, so private ones become readable. It repeated, and did not show without its trigger.

**Cause,** not confirmed by a change. Probably the new launcher's umask applies.

**Open.** No fix has been tried, and `tests/` has no script for it yet.
