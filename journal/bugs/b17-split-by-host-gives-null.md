# B17: `OMPI_COMM_TYPE_HOST` gave `MPI_COMM_NULL`

- **Found by** independent testing of the clients and language bindings.
- **How it showed.** The communicator's first use ended the job.
- **Cause.** The table of constants lacked Open MPI's own types of split.
- **Fix.** All eleven are taken as `MPI_COMM_TYPE_SHARED`, so each rank is alone. That was not compared with Open MPI's `OMPI_COMM_TYPE_CLUSTER` on several hosts.
- **Test.** `tests/bugs/mpi/split-by-host.py`.
- **Cost.** None.
