# M75: a thread that polls until another is done could not replay

**How it showed.** The main thread calls `MPI_Iprobe` until a helper has set a flag. After one lost rank the job stopped as "not deterministic".

**Cause.** Each poll is a choice with an index, also one that finds nothing. A replay that made fewer came to a wildcard or another outcome too early.

**Fix.** Once a program has threads, a record stands at either end of each run of polls (`rank/src/poll_runs.rs`). A poll that a replay adds finds nothing and takes no index. If the replay leaves a run early,
it passes over the rest, and its next waits and polls first take the messages that those polls took. A program whose polls repeat is replayed poll for poll, as before.

Whether a send is a choice depended on whether an operation was unfinished ([M16](m16-fairness-and-flow-control.md)), which the count of polls may decide. After the first such run every send is one.

**Rejected.** Empty polls without an index. Other ranks and direct writes depend on a poll having found nothing, and only the count of choices tells the holders so.

**Tests.** `varying-polls-end-job.py` and `polls-while-team-works.py` in `tests/bugs/process`.

**Cost.** In a program with threads, two more records for each run of polls, and a choice for each send. A replay that has truly gone astray, and polls for a message that it did not poll for at first, is stopped only after ten minutes.
The journal has two new kinds of record.

**Under `MPI_THREAD_MULTIPLE`,** which is mpi4py's default, each call was a turn with an index, so such a program still failed. Now turns take none for as long as only one thread has taken any
(`rank/src/sole_thread.rs`), and its polls form runs as at the lower levels. When a second thread comes, one record says how many turns the first has had since the last index. If the journal ends before that record,
the second thread waits for the roll call, since the first may have calls to repeat. The tests are `polls-among-turns.py` and `second-thread-after-polls.py`. The journal has two more kinds of record,
and such a program makes fewer choices than before.

**What remains.** Once two threads have taken turns, each poll is one (`polls-beside-second-thread.py`, expected to fail). A thread that has called `MPI_Wtime` also takes turns for its file calls.
Other threads would have to learn that one has left its loop, and need not come for its remaining turns. That has not been tried.

**Attacked** with polls of synchronous sends and collectives, beside windows, and beside threads that use files or clocks. A time that is read straight after the polls did not replay: [R111](r111-time-after-varying-polls.md).

The sole thread was **attacked** in C and with mpi4py: wildcards, `MPI_Waitany`, counted and timed polls, and a second thread that comes early or late, with five faults in each job. It held. Below that level this found [R350](r350-first-polls-after-a-send-to-itself.md).
