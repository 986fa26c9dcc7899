# B2: an `external32` view of `MPI_LONG` made ranks overwrite each other

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** 99 of 200 synced values were gone, and no call failed.
- **Cause.** The view scaled every distance by the external size over the native one, also those that the program had given in bytes.
- **Fix.** Each constructor builds its type twice, from its parts' layouts in memory and in the file. Views and `MPI_File_get_type_extent` use the second.
- **Test.** `tests/bugs/mpi/external32-views.py`.
- **Cost.** A second layout for types that contain `MPI_LONG`, `MPI_UNSIGNED_LONG` or `MPI_WCHAR`. A file that was written through such a view has another layout than is now read.
