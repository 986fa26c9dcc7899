# M16: `MPI_Waitsome` starved a receive, and polls and full logs defeated flow control

| How it showed | Cause | Fix | Test in `tests/bugs/mpi` |
| --- | --- | --- | --- |
| A rank that streams until a posted receive tells it to stop never stopped | An eager send is done at once, so no port was read | `MPI_Waitsome` and `MPI_Testsome` then take up to one message for each pending request | `waitsome-starves.py` |
| A rank that polls between its receives grew by 300 MiB | Each poll moved all that had arrived into the unexpected queue | Polls leave a sender alone that has 16 MiB there. That doubles with each eight vain polls in which the program receives none, so a loop of polls still finds its message (`mpi/src/unexpected.rs`) | `probe-drains.py` |
| A whole stream piled up in the logs behind one `MPI_Ssend` | A rank that waited for room served nobody | That wait is a choice, and serves out of turn as any other does | `send-no-progress.py` |

**Cost.** Each send of a rank with unfinished operations or windows is counted as a choice. A poll may miss a message that lies behind 16 MiB of others, which later polls find.

**What remains.** A program that polls dozens of times for each receive can still take in much of a stream (`many-probes-drain.py`, expected to fail); the cure would be to look past messages without taking them, beyond the sender's credit too.
The sends of collectives, and those of a program whose threads share the library, still wait for room without serving, until the limit is raised.
