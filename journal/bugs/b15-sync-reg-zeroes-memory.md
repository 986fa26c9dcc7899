# B15: `MPI_F_sync_reg` zeroed four bytes elsewhere

- **Found by** independent testing of the clients and language bindings.
- **How it showed.** With `use mpi`, an unrelated array changed, with code 0.
- **Cause.** MPICH's binding stores through an `ierror` that the call does not have.
- **Fix.** Ours only returns. It is in `libmpichfort.so.12`, so programs from any MPICH get it.
- **Test.** `tests/bugs/mpi/sync-reg.py`.
- **Cost.** None.
