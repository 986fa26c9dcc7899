# M76: a clock went back after the readings that a replay had added

**How it showed.** A thread read `MPI_Wtime` until a helper was done, which took 200 ms longer in the replay. Its next reading was earlier than its last, and the job
ended with code 0 and another count of steps back than MPICH's 0. That breaks P25.

**Cause.** The fix of [M8](m8-ordinary-python-and-timers.md). Added readings went on at the true rate, past the next recorded one.

**Fix.** A monotonic clock, and the time of day, never give less than they have given to any recorded thread of the process (`rank/src/unnumbered.rs`). That floor is part of an image.
A thread's own processor clock has one too. Any such sequence could have been a first run's, and the replay check finds a raised value that is sent or printed.

So that few are raised, an added reading is held at the next one that any thread has on record. A loop that waits for the clock would then never end, so a place in the program that has been
held for a second and 16 readings is let go for the rest of that replay, [unless other threads are at work](m81-raised-time-is-sent.md). Where a journal ended among readings that a replay then left out, a record says so: a later replay that was given them would pass the times that this one sent.

**Tests.** `added-readings-go-back.py` and `long-wait-goes-back.py` in `tests/bugs/process`. The programs of `varying-readings-end-job.py` also outlived six kills at random moments in each of over 30 runs.

**Cost.** A loop on the clock that a replay adds stands still for a second, once for each such place. An interval between added or raised readings may be 0. A record takes one more byte.
A raised time that is sent stops the job: [M81](m81-raised-time-is-sent.md).

**Wrong guess.** A first fix only held readings, and the clock went back once a place was let go.

**Attacked.** Only by reading. A time of day that is set back was already held still, so the floor changes nothing there. On a machine with another uptime the monotonic clocks go on from the image's
or the replayed reading, and an added one is held at the next on record.
