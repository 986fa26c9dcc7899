# B11: a successful `MPI_Waitall` left `MPI_ERROR` unset

- **Found by** independent testing of other projects' test suites.
- **How it showed.** MPICH's test `part/multipart` saw false errors.
- **Cause.** We set the field only after a failure, which is all that the standard asks.
- **Fix.** `MPI_Waitall` always sets it. MPICH 4.0.2 and 5.0.2 leave it alone in `MPI_Testall`, `MPI_Waitsome` and `MPI_Testsome`, and so do we.
- **Test.** `tests/bugs/mpi/waitall-error-field.py`.
- **Cost.** One store for each status.
