# M151: a replay may stand still for 30 s at a lock that is taken without a call

**How it shows.** As [M150](m150-lock-without-call.md) did. The order of the locks is then given up, and the replay check judges as it did before the fix of [R42](r42-threads-and-a-lock.md).

**Cause.** A thread that the replay needs has no record of its pass. The script shows the first case; the loop of polls was seen by hand, and the others were found by reading.

- It passed before any call was made under that lock. The first run did not know the place yet, but a replay from before then does.
- It passes more often than at first.
- The rank was lost after the pass and before it was recorded: in a long loop of polls, or between some output or outcome and the next call.

**Test.** `tests/bugs/process/lock-before-calls-stalls.py`, which is expected to fail.

**Not tried.** Counting passes at all places would cure the first case, but a varying use of any other lock would then upset the order.
