# Q301: a sender stalls for each of its receivers in turn

- **Found by** independent testing of [flow control](../flow-control.md), before its release.
- **How it shows.** A master sends more than a lead to each worker. The workers first wait for something else, by a wildcard, a poll or `MPI_Ssend`.
  A program that needs no buffering meets it too, if it uses `MPI_Isend` and ends the requests that are over as it goes.
- **Cause.** No cycle shows, so each stream's lead grows by the clock. It grew only by whole leads, so each worker cost a second or more, however little was lacking.
- **Narrowed.** In doubt a lead now grows by 1 MiB at a time, at the same rate. The times to start all sends, in single runs on four loaded cores:

  | Workers | The release | Whole leads | By 1 MiB |
  | --- | --- | --- | --- |
  | 63 of 10 MiB, with the default budget | 0.7 and 1.8 s | 50 s | 8.7 s |
  | 12 of 12 MiB, with a lead of 8 | 0.3 s | 16 s | 11 s |

- **Open.** The first round still takes a second for each lead's worth beyond the leads, summed over the receivers.
  One pause that counted for all of a rank's streams would end that, but would multiply its backlog by their number.
  A test that found an `MPI_Isend` unfinished while its stream is ahead would end it for correct programs, but each such answer would have to be recorded.
- **Test.** `tests/bugs/mpi/stall-for-each-receiver.py`, which is expected to fail.
