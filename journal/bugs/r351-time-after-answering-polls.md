# R351: a time did not replay after a varying number of polls that took a synchronous send

**How it showed.** As [R111](r111-time-after-varying-polls.md), where the sender uses `MPI_Ssend` or `MPI_Issend`. The replay check stopped the job as "not deterministic".

**Cause.** The poll that takes such a message answers it. That is a send, so it ends the run of polls and counts as a message, and a replay looked for the reading only as far as the end of the run.

**Fix.** The record at a run's end says whether an answer has ended it. If so, the search counts the answer, and goes on in a run that follows at once (`rank/src/poll_runs.rs`).

**Test.** `tests/bugs/process/time-after-answering-polls.py`. By hand: `MPI_Testall` of four such messages until a helper is done, at each of 500 steps, at two thread levels and with five kills.

**Cost.** One more byte for each run of polls.

**Attacked** with two ranks that poll three `MPI_Issend`s each way until a helper is done, and then send a time, by `MPI_Testall`, `MPI_Testsome` and `MPI_Testany`. With kills before and after checkpoints and in the replay, each run was right.
