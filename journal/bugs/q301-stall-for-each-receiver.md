# Q301: a sender stalls for each of its receivers in turn

- **Found by** independent testing of [flow control](../flow-control.md), before its release.
- **How it shows.** A master sends more than a lead to each worker. The workers first wait for something else, by a wildcard, a poll or `MPI_Ssend`.
  A program that needs no buffering meets it too, if it uses `MPI_Isend` and ends the requests that are over as it goes.
- **Cause.** A non-blocking send waited as a blocking one does, and a request that a test had ended no longer counted. No cycle shows, so each stream's lead grows by the clock. It grew only by whole leads, so each worker cost a second or more, however little was lacking.
- **Fix, for programs that need no buffering.** No non-blocking call waits for a lead (`mpi/src/pacing.rs`). A request has an account of its bytes for each receiver, and they hold nothing back until a call has *waited* for it.
  That call waits in place of the start: `MPI_Wait`, `MPI_Waitall`, and a wait for any or some if it has only one request, or only long sends to one rank. The bytes of a request that is tested or freed never count.
  Messages under 64 KiB are sampled by their sizes, so a replay makes the same waits, and nothing new is recorded.
- **Fix, for the others.** In doubt a lead grows by 1 MiB at a time, from a whole lead, and by the longest doubt of any of the rank's streams. The times for all sends by `MPI_Send`, in single runs on three or four loaded cores. That of the second row is for `MPI_Isend` with tests.

  | | 63 workers of 10 MiB, with the default budget | 12 of 12 MiB, with a lead of 8 |
  | --- | --- | --- |
  | Whole leads | 52 s | 16 s |
  | By 1 MiB | 8.7 s | 11 s |
  | And by the rank's longest doubt | 4.2 s | 4.4 s |
  | And from a whole lead | 4.3 s | 2.0 s |
  | The release | 0.6 s | 0.3 s |

- **Test.** `tests/bugs/mpi/stall-for-each-receiver.py`, and `waits-keep-senders-near.py` for the bound. The times above are of `starts.c` with `dealt`.
- **Cost.** A sender that only tests its requests can run ahead as it does in the release ([Q1](q1-fast-sender-stops-job-for-good.md)). Each stream in doubt may have a whole lead and more, however many there are.
  An exchange of 8 B by `MPI_Irecv` and `MPI_Isend` took 553 ns at best, and 543 before, in ten runs each that varied by 80%.
- **Not built.** A test could find a send unfinished while its stream is ahead, as under MPICH. Each release would have to be recorded among the polls,
  and ranks that rely on buffering and test in a loop would stall in doubt, where today they are prompt.
- **Still open.** `tests/bugs/mpi/buffered-sends-stall.py` shows the stall of `MPI_Send` at a receiver that waits for a wildcard, and is expected to fail.
