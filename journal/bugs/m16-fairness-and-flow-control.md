# M16: `MPI_Waitsome` starved a receive, and polls and full logs defeated flow control

| How it showed | Cause | Fix | Test in `tests/bugs/mpi` |
| --- | --- | --- | --- |
| A rank that streams until a posted receive tells it to stop never stopped | An eager send is done at once, so no port was read | `MPI_Waitsome` and `MPI_Testsome` then take up to one message for each pending request | `waitsome-starves.py` |
| A rank that polls between its receives grew by 300 MiB | Each poll moved all that had arrived into the unexpected queue | Polls leave a sender alone that has 16 MiB there. As much again is let in for each quarter of a second of vain polls in which the program receives none, so a loop of polls still finds its message, and the next time at once (`mpi/src/unexpected.rs`) | `probe-drains.py`, `many-probes-drain.py` |
| A whole stream piled up in the logs behind one `MPI_Ssend` | A rank that waited for room served nobody | That wait is a choice, and serves out of turn as any other does | `send-no-progress.py` |
| The same in a stream of broadcasts | A collective's sends did not make that wait | They do | `collective-no-progress.py` |
| Two ranks that each send on one thread and receive on another logged all of both streams | The sender waited for room with the library's lock | It lets the others in, which is recorded | `sender-locks-threads-out.py` |

**Cost.** Each send of a rank with unfinished operations, windows or threads is counted as a choice. The first poll for a message that lies behind 100 MiB of others took 1.7 s, and later ones 0.1 s.

**Wrong guess:** that a count of vain polls tells a program that waits from one that does not. With 200 between two receives, the limit that doubled for each eight was none.

**Long polls.** A program that polled for seconds between two receives took in 64 MiB for each of them, at every such spell. Unexpected messages now count against their
[sender's lead](../flow-control.md), which follows the longest spell (`long-polls-drain.py`: 50 MiB for 251). A message behind 72 MiB is then first found after 8 s with the least lead, and 1 s with the greatest.

**What remains.** Such a program cannot be told from one that waits for a message behind the backlog, which it must find. On stock MPICH, whose large sends wait for their receives, the same rank stays at 3 MiB.
A collective waits for room with the library's lock, and one-sided sends wait without serving, until the limit is raised.
`tests/bugs/mpi/long-poll-takes-leads.py` shows what a long spell of polls still takes in, and is expected to fail.

**Attacked** with the last two rows above, which failed; with a message behind 100 MiB; and with `MPI_Waitany`, `MPI_Testany` and `MPI_Request_get_status` beside a stream of eager sends.
The first two of those calls starve the receive, which the standard allows, and MPICH's `MPI_Waitany` does too.
The unrecorded time by which polls now go was traced by reading: it decides only which ports a new choice wants, and a replay takes its ports from the journal.
