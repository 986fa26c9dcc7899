# B3: the MPI-5 ABI's `MPI_DISPLACEMENT_CURRENT` was not converted

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** `MPI_File_set_view` returned `MPI_ERR_ARG`, and later writes went through the old view.
- **Cause.** The table of constants had only `int` parameters.
- **Fix.** It has this one too.
- **Test.** `tests/bugs/mpi/current-displacement.py`. Beside it, `constants.py` compares the table with every constant in the C headers of
  MPICH 5.0, the MPI-5 ABI and Open MPI 5.0. It found four more of the ABI's unconverted: two error classes, a combiner and a type of split.
- **Cost.** None.
