# M76: a clock went back after the readings that a replay had added

**How it showed.** A thread read `MPI_Wtime` until a helper was done, which took 200 ms longer in the replay. Its next reading was earlier than its last, and the job
ended with code 0 and another count of steps back than MPICH's 0. That breaks P25.

**Cause.** The fix of [M8](m8-ordinary-python-and-timers.md). Added readings went on at the true rate, past the next recorded one.

**Fix.** An added reading is held at the thread's next recorded one. A loop that waits for the clock would then never end, so a place in the program that has been held
for a second and 16 readings is held no more (`rank/src/unnumbered.rs`). The test is `added-readings-go-back.py` in `tests/bugs/process`.

**Cost.** A loop on the clock that a replay adds stands still for a second, once for each such place. An interval between added readings may be 0.

**Open.** The clock still goes back after such a place has been let go (`long-wait-goes-back.py`, expected to fail). By the code it also may if the replay visits its places in
another order, or if that clock's next recorded reading lies beyond the next two runs of readings between messages.

**Rejected.** Never giving less than the last reading. The timer after a dynamic loop whose iterations spin for a millisecond would then differ from the first run's, which ends the job if it is sent.
