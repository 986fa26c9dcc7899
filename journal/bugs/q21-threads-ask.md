# Q21: threads that called `MPI_Type_size` at once freed `MPI_DOUBLE`

- **Found by** independent testing of the clients.
- **How it showed.** Under `MPI_THREAD_FUNNELED`, an OpenMP loop asked for a size, and the job ended with "no datatype, or it was freed". MPICH's queries only read.
- **Cause.** `handles::find` changes a reference count, and at that thread level nothing locks it.
- **Fix.** Queries of sizes, extents, counts, groups and grids take their object as `Seen`, which writes no count. Packing, names, attributes and queries of graphs still need `MPI_THREAD_MULTIPLE`, as the standard says.
- **Test.** `tests/bugs/mpi/threads-ask.py`.
- **Cost.** None.
