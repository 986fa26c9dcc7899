# B22: an error without an object missed its handler

- **Found by** independent testing of the MPI library, and MPICH's test `errors/session/comm_create_from_group`.
- **How it showed.** The job ended, although the program had a handler on `MPI_COMM_SELF`, or had given one to `MPI_Comm_create_from_group`.
- **Cause.** Such errors went to the world's handler, as before MPI-4.0.
- **Fix.** They go to the handler that the call is given, or else to that of `MPI_COMM_SELF`. If that is fatal the world's hears of them, as MPI-3.1 says.
- **Test.** `tests/bugs/mpi/error-without-object.py`.
- **Cost.** None.
