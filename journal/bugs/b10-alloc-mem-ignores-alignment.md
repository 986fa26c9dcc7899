# B10: `MPI_Alloc_mem` ignored the alignment that was asked for

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** 17 of 20 blocks were not aligned to 64 bytes.
- **Cause.** The call ignored its info.
- **Fix.** It and the calls that allocate a window read `mpi_minimum_memory_alignment`.
- **Test.** `tests/bugs/mpi/alignment.py`.
- **Cost.** Such memory is zeroed at once, so all its pages are touched.
