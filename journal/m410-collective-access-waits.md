# M410: each collective file access waits for three roll calls

**How it shows.** With no fault, `MPI_File_write_at_all` of 4 bytes takes about 15 ms. The 20 Fortran and C++ forms of MPICH's `writeall` and `writeatall` make 24,000 such accesses,
and [no longer fit their 180 s](mpi.md#the-suites-at-afc5812). They passed before the fix of [M10](m10-mpi-io-order.md).

**Cause.** Since M10 each such access begins with a barrier, and since [R14](r14-silent-launcher.md) the file request after it waits for output commit on one machine too.
That takes three roll calls: one finds the outcomes held, the next finds them on disk, and the third says so. The chair pauses for `HURRIED`, 4 ms, before each (`protocol/src/roll_call.rs`).
So most of the time is that pause, and no wake-up is missed.

**Tried: a shorter pause.** Milliseconds for one access on 4 ranks, as medians of three runs on a busy host:

| `HURRIED` | 1 machine | 3 machines |
| --- | --- | --- |
| 4 | 13.6 | 15.9 |
| 1 | 4.1 | 5.7 |
| 0 | 1.8 | 5.0 |

The tests leave 7.5 ms for an access, so a pause of 1 ms may be enough; they were not run with it. It was not kept. That pause also limits how often every job with output waiting has its holders sync,
and paces recovery, so a change needs the simulator, the fault tests and the benchmarks, which it has not had.

**Rejected.** Leaving out barriers is M10 again, and sending the request before output commit is R14. Both are worse than a slow job.

**Test.** `tests/bugs/mpi/small-collective-writes.py`, which is expected to fail.
