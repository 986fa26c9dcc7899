# B172: calls that Open MPI carries out ended the job of a program built for it

- **Found by** independent testing of the clients.
- **How it showed.** Code 1, for one buffer as input and output of `MPI_Allreduce` of one item, `MPI_Scan`, `MPI_Exscan`, `MPI_Allgather` or `MPI_Allgatherv`, and for arithmetic on `MPI_BYTE`.
- **Cause.** MPICH's checks applied to every interface.
- **Fix.** For Open MPI's, such a buffer counts as `MPI_IN_PLACE`, and a byte as an unsigned integer.
- **Test.** `tests/bugs/mpi/open-mpi-leniency.py`, whose program gives the same under Open MPI 5.0.11.
- **Cost.** None. Reads of a part of an elementary type are [I191](i191-open-mpi-partial-read.md).
