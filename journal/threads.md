# MPI_THREAD_MULTIPLE

**Problem.** Two threads' sends share a stream, so its bytes depend on which thread came first. Under `MPI_THREAD_SERIALIZED`,
which was all that we gave, a program that wanted more took a lock of its own and had the same race, unrecorded.

**Decision.** One lock guards the library, and the order in which threads communicate is a series of determinants
(`crates/rank/src/turns.rs`). Only a change of thread leaves a record, and the passing of a second. A thread that waits for a message gives the lock up, and
its return is recorded in the same way, so a replay has no wake-ups to repeat.

| Question | Answer | Why not otherwise |
| --- | --- | --- |
| What names a thread? | Its parent's name and how many threads that had started | Ids change on a restore, and stacks are reused as timing has it |
| Which calls are ordered? | Those that send, receive or wait. Clocks were too, until [M8](bugs/m8-ordinary-python-and-timers.md) | Programs call `MPI_Comm_rank` and build types in dynamic loops and under locks |
| When does recording begin? | When a second thread starts, unless it is OpenBLAS's | mpi4py always asks for this level. Beginning at the second thread's first call is too late: if that record is lost, a replay could let it in before sends that survivors have seen |
| Python's global lock? | A thread releases it before it waits for its turn | `time.time()` holds it. Without the release, `python_threads_replay_…` hangs in its replay |

Without the recorded order, `threads_replay_in_the_order_in_which_they_first_called` stops at a replayed message that differs.

## What cannot be made safe this way

If threads hold a lock of their own across their calls, a replay may give that lock to the thread whose turn is later. Both then
wait for ever. Recording the program's locks too would cure that, but only if every lock, condition variable and atomic were
recorded: a part of them breaks programs whose races are harmless, such as a sum in a critical section of a dynamic loop.
So only the times for which a lock is held across a call are ordered, and only for the usual locks ([R42](bugs/r42-threads-and-a-lock.md)).
Other locks and work queues stay races between threads, which the promises exclude. The job stops and names the rank.

The lower level would protect none of these programs, and would fail the others too.

## Knowing that a replay is stuck

At first the deadlock was found only if all other threads waited on futexes with no time limit. With a spin lock, a `trylock` on a timer
or just a heartbeat thread, the replay waited for ever; `threads_that_spin_…` and `threads_that_poll_…` did so for their 90 s.
From outside, such a thread looks like one that computes or sleeps on its way to its turn.

| When to give up | Verdict |
| --- | --- |
| After a fixed time | Stops a sound program whose thread computes for longer |
| After a multiple of that thread's gap between its own calls | Unsound. A thread that first waited for messages gets them at once in a replay, and then waits far longer at a join |
| **After a multiple of what the whole rank took, from the checkpoint to that turn** | All that any thread must do before the turn fitted in that time |

So a turn's determinant has the rank's elapsed time in seconds (`crates/rank/src/deadlock.rs`), and there is at most one more record for each such second.
It is wall and processor time added up. The replay's wait counts processor time, and wall time only while no thread is runnable, so
neither fewer cores, a loaded machine nor a pause uses it up. The limit is 10 s and twice the recorded time: for a busy thread, a
processor four times as slow. `a_replay_waits_for_a_thread_that_was_slow_the_first_time_too` waits 13 s for a turn.
The price is that a stuck replay late in a long interval between checkpoints is named only after a few such intervals.

**Wrong guess:** that a thread's clocks could all be recorded. Helper threads read them as timing has it, so recording begins with
the thread's first call that communicates, or `MPI_Wtime`.
