# R350: a replay passed over a rank's first polls, if it had just sent to itself

**How it showed.** A deterministic program with an idle thread sent to all ranks, itself last, and then counted its calls of `MPI_Testany`. A replay from before that stopped the job as "not deterministic".

**Cause.** A send [ends a run of polls](m75-varying-polls.md), and passes over one that the replay has left out. That is told from a run which follows the send by the count of sends, since a send takes no index until there has been a run.
A message to the rank itself was not counted. So the run after it was passed over, and the first poll found what the last had.

**Fix.** Each wait for room that takes no index counts as a send (`wait_for_room` in `rank/src/lib.rs`).

**Test.** `tests/bugs/process/polls-after-self-send.py`.

**Cost.** The count in the record that begins a run is higher.

**Attacked** only by reading, which found nothing.
