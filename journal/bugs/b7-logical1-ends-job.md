# B7: Open MPI's `MPI_LOGICAL1` ended the job

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** "0x1 is no datatype, or it was freed".
- **Cause.** The library lacked the type, and the layer turned every such handle into one invalid value.
- **Fix.** `MPI_LOGICAL1` to `8` exist, with MPICH 5.0's handles. Every other optional type has a handle that the library refuses by name.
- **Test.** `tests/bugs/mpi/optional-types.py`.
- **Cost.** None.
