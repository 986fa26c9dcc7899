# Z5: a user's operation got vectors that were cut inside its records

- **Found by** independent testing of the clients.
- **How it showed.** A program reduced structures as `MPI_BYTE`, and its operation divided the length by their size. Of 2,001 results 751 were wrong, with code 0, and none under MPICH.
- **Cause.** From 32 KiB on, reductions cut vectors into shares or pieces. The standard allows that, but MPICH gives a user's operation the whole vector.
- **Fix.** Only predefined operations are cut (`Reduction::may_be_cut`). The order of combination is the same.
- **Test.** `tests/bugs/mpi/user-operation-whole.py`.
- **Cost.** An `MPI_Allreduce` of 8 MiB with such an operation took 43 to 66 ms where it took 30 to 34, on four ranks and three cores (three runs each, in turn).
