# M80: a clock goes back between a thread that is not recorded and one that is

**How it shows.** A helper that makes no MPI call reads `CLOCK_MONOTONIC`, 600 ms later in the replay than at first. The thread that uses MPI waits for it, reads that clock,
and is given its recorded, earlier time. The code is 0. That breaks P25.

**Cause.** The helper's clock goes on at the true rate from the last replayed reading. It does not enter the runtime, and so is neither held nor part of the floor of
[M76](m76-clock-goes-back-in-a-replay.md). By the code, the same can happen on one thread, across the first MPI call that makes it a recorded one.

**Tried, and undone.** Every thread's readings of shared clocks were recorded, as they are under `MPI_THREAD_MULTIPLE`. The script then passed, and so did those of [M8](m8-ordinary-python-and-timers.md).
But a worker that spins on the clock until the first thread is done then raised the time that the first thread sends ([M81](m81-raised-time-is-sent.md)): that job was stopped in three of four runs, and in none of four before.
Replays also stood still for 30 s, and three threads took 7.7 s for 0.3 s to read a timer a million times each.

**Proof that no fix is possible,** for a library that does not see threads' loads and stores. Take this program. The first thread reads the time *s*, prints it, and starts a helper. If the helper wins a race for a variable,
it spins until its clock has passed *s* + 1. The first thread joins it, reads the time *t*, and prints that. Let the helper lose in the first run, so that *t* < *s* + 1, and let both lines be published. Then let it win in the replay,
which no record of calls can prevent, since the race is decided before the helper makes one. The replay must print *s* again, so one of three things happens:

1. The helper's clock never passes *s* + 1, and the job hangs.
2. It does, and the first thread is given *t*. The clock has gone back.
3. It does, and the first thread is given a later time. That is not what was published, and no rollback can take that back, so the job must stop (P27).

Each breaks a promise, whichever clocks are recorded. It remains to choose. The second is wrong only if the program then compares the two threads' times. It does that in its own memory, so up to there
the library sees the same calls from one that does and from one that does not. Any rule that stops the first therefore stops the second, which is right today, as is every job with a progress bar's thread and a printed time.
The attempt above showed that. So *t* is given. Only running a rank's threads one at a time, with each switch recorded, would avoid the choice.

**Rejected.** Holding such a thread's clock at the next recorded reading would cover a helper that is merely late. But the deadlines that it works out would come early, and a sleep would seem shorter than it was,
in programs that are right today.

## Checked by somebody who wrote neither the code nor the proof

**It is no limit, and stays a known issue.** The three cases are complete for that program, once a replay begins before the race: no rule for clocks lets every such job finish rightly.
But that proves only that some jobs must *stop*. It does not prove that any must give a wrong answer.

- Case 3 is a stop before anything wrong is published. [M81](m81-raised-time-is-sent.md) has the same three cases, and takes that one.
- The proof needs a race that adds a wait for the clock. The bug's script has none: its helper is only late, and the proof says nothing of it.
- "Any rule that stops the first stops the second" holds for two programs that both wait so. It does not hold for a thread that only looks at the time, such as a progress bar's, which can be clamped.
- The proof assumes that *t* is published while the last checkpoint is older than the race. Saving a checkpoint before each message or line of a rank with such threads would avoid the choice too,
  without running them in turn. That costs far too much, and was not run.

**The runs.** Four rules were put in a wrapper around `clock_gettime` in a test program, on the unchanged f0bf633c, with two ranks on three local machines. Rank 1 started a helper, read *t* and printed it,
and was killed once that was published. A file that the replay read without libc stood in for the determinant log. Each cell is one run.

- *Floor:* no thread is given less than any thread has had.
- *Clamp:* in a replay the helper is given at most the first thread's next recorded reading. It is let go after a second of that.
- *Record:* the helper is first given the readings that it had (here its first and its last).

| The helper | Today | Floor | Clamp and floor | Record, clamp and floor |
| --- | --- | --- | --- | --- |
| is 600 ms late in the replay, as in the script | **went back, code 0** | stopped | right | right |
| spins on the clock until the first thread, 550 ms late, is done; no times are compared | right | stopped | right | right |
| is late, and waits on the clock for 100 ms in both runs | **went back, code 0** | stopped | stopped | right |
| waits for *s* + 1 in the replay only, as in the proof | **went back, code 0** | stopped | stopped | stopped |

Each stop was the replay check's, with code 1 and the rank's number. So the floor alone ends the wrong answer. The clamp spares the spinning worker that undid the first attempt, and with the record only the proof's own program stops.

**What the runs do not show** is the cost in the library. The record's was high in the first attempt. The objection to a clamp holds too: an interval may seem to be 0, as between the readings that a replay adds today,
and a deadline that is worked out from a clamped time comes early unless the wait is moved by as much. And a second is too crude a rule for letting go: a spinning helper should stay clamped for as long as a recorded thread is at work.

**Which programs may meet it.** In one process, a shared clock (any but a thread's own processor time) is read for the program both by a thread that is not recorded at that moment, and by one that is.
`MPI_Wtime` counts. The library sees both without a fault, so `holdfast check` could name the rank, the clock and the caller. Whether the program compares the times cannot be seen, and a helper that reads no clock in the trial is missed.

## The rule that was built: clamp and floor, in replays only

`crates/rank/src/unnumbered/unrecorded.rs`. Outside a replay such a thread pays one load of a flag. In one, it is given at most the next recorded reading, and no recorded thread is later given less than it has had.
Its deadlines are moved by as much as its last reading was held back. It is let go once the rank has neither sent, received nor slept in MPI for 10 s, beyond 16 times what the first run took between the two readings.
The recorded reading is then raised, and the replay check stops the job if that time was published.

Readings are not recorded, for the cost above. So a helper that is late in a replay, and then watches the clock for longer than the first run had to spare, stops the job.
A recorded thread's own tight loop still repeats a reading for up to 20 µs, as in any run.

**Tests.** `unrecorded-thread-goes-back.py` now passes unchanged. `unrecorded-thread-is-held.py` has the spinner and a wait for a deadline, on two clocks. `unrecorded-thread-awaits-clock.py` is the proof's program, and shows the stop.

**Attacked** by somebody else, with four Python helpers between times that are sent. `sleep`, `Event.wait` and `Queue.get` with a timeout replayed rightly. `while time.time() < end: sleep(0.01)`, for 0.2 s, hung, and had replayed rightly before this rule.
With no earlier recorded reading, the patience was measured against the job's age, which grew faster. It is now the age at which the replay stood still, so the job stops, though only after 16 times that age.
That is too slow for a script, and was checked by hand: the stop came after 162 s, and did not name the clock. In an old job it is as bad as a hang. Only recording the helper's readings would make the loop right.

**Mended without recording.** Between two recorded readings, such a thread's clock now starts at the latest time that any thread has had, however late the thread comes, and runs on from there.
A wait that fitted between them in the first run therefore fits again (`watches` in `unrecorded-thread-is-held.py`). A thread that is still held is let go after 10 s if all others are blocked, and else after 16 times the job's age.
