# M410: each collective file access waited out three pauses between roll calls

**How it showed.** With no fault, `MPI_File_write_at_all` of 4 bytes took about 15 ms. The 20 Fortran and C++ forms of MPICH's `writeall` and `writeatall` make 24,000 such accesses,
and [no longer fitted their 180 s](../mpi.md#the-suites-at-afc5812). They passed before the fix of [M10](m10-mpi-io-order.md).

**Cause.** Since M10 each such access begins with a barrier, and since [R14](r14-silent-launcher.md) the file request after it waits for output commit on one machine too.
That takes three roll calls: one finds the outcomes held, the next finds them on disk, and the third says so. The chair paused for 4 ms before each (`protocol/src/roll_call.rs`).

**Fix.** A machine says whether the one who waits is a rank in a file call, and then the chair does not pause. Output commit is as it was. So is the pace in a recovery, at a job's end, and for all else that hurries the calls.
Milliseconds for one access on 4 ranks, on a busy host:

| Pause | 1 machine | 3 machines | `writeallf` |
| --- | --- | --- | --- |
| 4 ms | 13.0 | 14.4 | 553 s |
| 1 ms | 4.7 | 6.2 | 144 s |
| None | 1.8 | 3.1 | 56 s |

All 20 tests pass on three local machines that share four cores: in about 55 s alone, and in up to 125 s with three at once beside other work.

**Test.** `a_file_call_after_a_message_…` in the simulator allows the 7.5 ms that those tests leave. A call takes 5.5 simulated ms, and 14.9 without the fix.
It replaces a script that had the same limit in real time, which a busy host could exceed.
A second reader checked that. With the old pause put back the test fails, at 14.9 ms, and the old script passes on the fixed build, at 2.5 to 2.9 ms in five runs.
So the test is as strict about this cause. It would not see a new delay outside the protocol, in the MPI library or on a real disk, as the script would have.

**Cost.** While a rank makes such calls one after another, holders sync as often as they can. `Hurry` and a roll call's answer have an urgency instead of a flag.
A muster has 2³² numbers for its calls, which weeks of that could use up, so the pause comes back after an eighth of them.

**Rejected.** Leaving out barriers is M10 again, and sending the request before output commit is R14. A pause of 1 ms leaves too little to spare.

**Attacked** with four ranks that make such accesses between wildcard receives. With a machine frozen or cut off, a disk stalled, or the launcher stopped or killed, no agent used over 4% of a core
while the job stood still, against up to 40% while it ran. Only one call is open at a time, and there is a pause unless calls make outcomes durable. Output and file were right, and R14's test passes.
