# M561: timed work did not replay if timing shared it out between two callers

**How it showed.** A thread does pieces of work until a helper is done, joins it, and does the rest in a second loop. Each piece times itself, and the sum is sent. After one lost rank the job stopped as "not deterministic".

**Cause.** The attempt at [M79](m79-shared-timer.md) knew a reading by its callers. So the second loop was given its own readings, and those that the first had left over went unused.

**Fix.** That attempt is undone. M79's note shows why it could not be mended.

**Tests.** `timed-work-is-split.py` and `timed-work-has-other-caller.py` in `tests/bugs/process`.

**Cost.** M79 is open again.
