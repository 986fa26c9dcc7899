# R351: a time does not replay after a varying number of polls that take a synchronous send

**How it shows.** As [R111](r111-time-after-varying-polls.md), where the sender uses `MPI_Ssend` or `MPI_Issend`. The replay check stops the job as "not deterministic".

**Cause.** The poll that takes such a message answers it. That is a send, so it ends the run of polls and counts as a message, and a replay looks for the reading only as far as the end of the run.

**Open.** No fix has been tried. The journal would have to tell a run that an answer ends from one that the program ends.

**Test.** `tests/bugs/process/time-after-answering-polls.py` is expected to fail.
