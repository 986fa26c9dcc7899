# M2: after `MPI_Win_start` a fetch overtook an accumulate, or hung

**How it showed.** `MPI_Fetch_and_op(MPI_NO_OP)` missed the same origin's earlier accumulate in 400 to 525 of 600 epochs. And a fetching origin
hung if one before it in the group waited for it.

**Cause.** `MPI_NO_OP` became a plain get, which travels on another lane than accumulates. The target took origins strictly in order.

**Fix.** An atomic read is an action of its own, and travels with the accumulates. An origin is served out of turn exactly when the
earlier one waits for it, which [edge chasing](../one-sided.md) finds. That note has the options that were rejected:
serving by arrival or after a delay would make the bits depend on timing.

**Tests.** `tests/bugs/mpi/start-epoch-order.py`, `start-epoch-hang.py`, and, with lost machines and eight ways to wait,
`an_origin_that_fetches_goes_first_only_if_an_earlier_one_waits_for_it`.

**Cost.** An atomic read now waits for the origins before it, as other fetches do. A waiting origin sends probes. Two kinds of message are new.

**What remains.** An origin that polls counts as waiting, so a later one may be served first in one run and second in the next (`start-epoch-poll.py`, expected to fail).

**Proof that no fix is possible.** Let origin 1 fetch, complete, and then send to origin 0. In program A, origin 0 tests its receive until that succeeds, and then fetches. In program B(*n*) it tests *n* times, fetches, and then waits.
Both are legal, and neither reads a clock or uses what its tests say for anything else.

1. A must end. Origin 1 cannot send before it has its value, and origin 0 does not fetch before that message. So in any run of A the target serves origin 1 first, when origin 0 has made some finite number *k* of tests.
2. Up to that moment, B(*k* + 1) can make the same calls at the same times on every rank. The library knows a program only by those, so it can serve origin 1 first there too.
3. But in B(*k* + 1) origin 0 waits for nobody before it fetches, so P31 wants it served first.

So every library either hangs in A or breaks the order in some B(*n*). Holding origin 1's answer back is no way out, since step 1 needs it given, and nor is undoing it, since origin 1 may have printed it.
A delay only raises *k*, and is paid in every epoch of A. Threads are the same case, with a thread that computes for a while in place of the tests.
The proof does not cover wildcards and locks. There a search that waits until *every* possible sender is stuck would be exact. It has not been built, and would not close this bug.

The standard leaves the order of different origins open, and on stock MPICH that program's first origin also drew ticket 1 when the second was punctual, and 0 when it was late. So the answer is a legal one.
It was a known issue because P31 promises more than MPI does.

## Checked by somebody who wrote neither the code nor the proof

**It is a limit,** and is now in [the promises](../../docs/promises.md#limits). The proof stands for polls and threads: no count of tests and no delay tells A from every B(*n*).
Putting origin 1 first in all programs fails on A with the two origins swapped. Wildcards and locks rest on the runs of stock MPICH alone, since an exact search might do better there.

The runs had three ranks on four busy cores, with `mpiexec.mpich` (4.0.2, ch4:ucx) and with f0bf633c on three local machines. This is the first origin's ticket in `start-epoch-poll.c`:

| The second origin is | Stock MPICH, three runs | Holdfast, one run |
| --- | --- | --- |
| punctual | 1, 1, 1 | 1 |
| 2 s late | 0, 0, 0 | 0 |

For stock, `cell` was made `static _Alignas(64)`. With it on the stack, stock printed 2 and 1, and no order gives a 2. That build seems to mistake the base of an unaligned window; this was not pursued.

Those two rows have different inputs. So a second program had no sleeps: in each of 100 epochs both origins drew a ticket, and origin 0 first did one of the things below. This is how often it was served first, in three identical runs:

| Before it fetches, origin 0 | Stock MPICH | Holdfast |
| --- | --- | --- |
| does nothing | 66, 83, 61 | 100, 100, 100 |
| tests a receive from origin 1 once | 12, 90, 68 | 100, 100, 100 |
| starts a thread that receives from origin 1 | 75, 58, 36 | 100, 100, 100 |
| receives from the target with a wildcard | 58, 97, 71 | 100, 99, 100 |
| locks and unlocks another window | 0, 0, 43 | 100, 48, 38 |

So stock varies in each case that the limit names, and in the plain one too.
