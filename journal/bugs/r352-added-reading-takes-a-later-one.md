# R352: a reading that a replay added took one that was due after its polls

**How it showed.** A thread called its timer once more in the replay than at first, then polled for a message, called the timer again and printed that time. The job stopped as "not deterministic". The fix of [R111](r111-time-after-varying-polls.md) had brought this in.

**Cause.** The added reading looked like one that follows a loop which was left early. It was given the later reading, which was then missing.

**Fix.** If the thread comes back to that place after more messages, the readings that were moved are put back (`rank/src/unnumbered/after_polls.rs`).

**Test.** `tests/bugs/process/timer-amid-polls.py`.

**What remains** is part of [M79](m79-shared-timer.md). The clock cannot go back from the later reading, so those that other places make in between are changed. R111's fix is kept, since it serves any time that is read after such a loop.

**Attacked** only by reading, which found nothing.
