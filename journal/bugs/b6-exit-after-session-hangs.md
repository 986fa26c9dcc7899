# B6: after a closed session, a rank's `exit` left the job waiting

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** Rank 1 exited with 3 after a later `MPI_Init`, and the others waited for ever.
- **Cause.** The agent was told that the rank had finished with MPI, and never that it had begun again.
- **Fix.** `Note::Reopened` takes that back.
- **Test.** `tests/bugs/mpi/exit-after-session.py`.
- **Cost.** None. `holdfast check` still compares a rank's messages only up to the first time that it finishes with MPI.
