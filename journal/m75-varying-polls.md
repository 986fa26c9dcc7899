# M75: a thread that polls until another is done cannot replay

**How it shows.** The main thread calls `MPI_Iprobe` until a helper has set a flag. After one lost rank the job stopped as "not deterministic".

**Cause.** Each poll is a choice with an index, also one that finds nothing. A replay that makes fewer comes to a wildcard or another outcome too early.
One that makes more often gets through, since its polls then take the messages that its later waits took.

**Open.** No fix has been tried. Empty polls would have to go without an index, as [clock readings](m8-ordinary-python-and-timers.md) do, and a poll that found
something would have to be made even if the replay's loop ends before it.

**Test.** `tests/bugs/process/varying-polls-end-job.py` is expected to fail.
