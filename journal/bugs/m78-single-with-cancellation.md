# M78: with `OMP_CANCELLATION`, a `single` that the first thread waits for never runs

**How it shows.** The program of [M20](m20-stdin-cores-and-single.md) still hangs if that variable is true. MPICH ends.

**Cause.** The first and the last thread agree on a takeover by counting the singles that they have passed. A cancelled region lets them pass different ones, so no takeover is made.

**Open.** No fix has been tried. The count would have to begin again with each parallel region, and so every way into one be intercepted, also in libraries that are loaded later.
A count that is off by one would run a `single` twice or not at all, which is worse than the hang.

**Test.** `tests/bugs/process/cancellable-single-hangs.py` is expected to fail.
