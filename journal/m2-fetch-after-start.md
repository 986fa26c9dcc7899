# M2: after `MPI_Win_start` a fetch overtook an accumulate, or hung

**How it showed.** `MPI_Fetch_and_op(MPI_NO_OP)` missed the same origin's earlier accumulate in 400 to 525 of 600 epochs. And a fetching origin
hung if one before it in the group waited for it.

**Cause.** `MPI_NO_OP` became a plain get, which travels on another lane than accumulates. The target took origins strictly in order.

**Fix.** An atomic read is an action of its own, and travels with the accumulates. An origin is served out of turn exactly when the
earlier one waits for it, which [edge chasing](one-sided.md) finds. That note has the options that were rejected:
serving by arrival or after a delay would make the bits depend on timing.

**Tests.** `tests/bugs/mpi/start-epoch-order.py`, `start-epoch-hang.py`, and, with lost machines and eight ways to wait,
`an_origin_that_fetches_goes_first_only_if_an_earlier_one_waits_for_it`.

**Cost.** An atomic read now waits for the origins before it, as other fetches do. A waiting origin sends probes. Two kinds of message are new.

**What remains.** An origin that polls counts as waiting, so a later one may be served first in one run and second in the next (`start-epoch-poll.py`, expected to fail). For polls no fix is possible.
Take an origin that tests a receive from the later one until it succeeds, and another that gives up after *n* tests. The first needs the later origin served early, or the job hangs; the promise wants it served
second for the other. The library sees the same *n* calls from both, so it must serve early after some number of them, and for a larger *n* timing decides whether they are all made by then. A delay would only make that rarer, and be paid in every
epoch of the first program. Threads are the same case, since one that computes may or may not go on to make the call. For wildcards and locks, a search that waits until *every* possible sender is stuck would be exact. It has not been built.

The standard leaves the order of different origins open, and on stock MPICH that program's first origin also drew ticket 1 when the second was punctual, and 0 when it was late. So the answer is a legal one.
It stays a known issue because P31 promises more than MPI does.
