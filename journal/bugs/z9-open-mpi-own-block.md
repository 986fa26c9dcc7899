# Z9: a gather or scatter refused the root's own block in a program built for Open MPI

- **Found by** independent testing of the clients, with a dropped write that [I191](i191-open-mpi-partial-read.md) has mended.
- **How it showed.** `MPI_Gather`, `MPI_Gatherv`, `MPI_Scatter` and `MPI_Scatterv` ended the job. Open MPI 5.0.11 carries them out.
- **Cause.** [B172](b172-open-mpi-leniency.md) had lifted MPICH's check only for `MPI_Allgather` and `MPI_Allgatherv`.
- **Fix.** It is lifted where any of these calls finds a rank's own block (`Own::resolve`).
- **Test.** `tests/bugs/mpi/open-mpi-own-block.py`.
- **Cost.** None.
