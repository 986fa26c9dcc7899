# M122: in unoptimised C++, a replay took every mutex for the one around MPI

**How it showed.** Threads sent under one `std::mutex` and summed under another. Built with `-O0`, a replay stopped the job as "not deterministic".
A program that needed no order stood still for 30 s in each replay, if its first thread polled meanwhile.

**Cause.** [R42](r42-threads-and-a-lock.md) knew a lock only by the code that takes it, which there is the same for all.

**Fix.** The program's static locks are told apart by their addresses too (`rank/src/lock_order.rs`).

**Test.** `tests/bugs/process/two-locks-at-one-place.py`.

**Cost.** Up to two more bytes in each record. Locks on the heap, on a stack or in a library are still known by the code alone, since their addresses may differ in a replay. That remains part of R42
(`heap-locks-at-one-place.py`, expected to fail).

Where the very mutex of the calls is also taken without any, see [M150](m150-lock-without-call.md).

**Attacked** with the programs that attacked M150, one of which sends in one `critical` and sums in another. They held.
