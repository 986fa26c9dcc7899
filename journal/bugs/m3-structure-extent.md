# M3: a structure of resized members sent the wrong bytes

**How it showed.** A record that was resized to 9 bytes and placed by `MPI_Type_create_struct` had an extent of 16. An array of them arrived as garbage.

**Cause.** A structure's extent was always rounded up to its alignment.

**Fix.** MPICH and the standard have different rules, so a program gets that of the MPI which it was built for (`Layout::structure`).
MPICH does not round if all members have one type, where a duplicate or a single copy is the same type. In the standard and Open MPI,
explicit bounds overrule all others and are never rounded.

**Tests.** `tests/bugs/mpi/struct-extent.py`, and `a_structure_has_the_bounds_of_the_mpi_that_its_program_was_built_for`, whose figures were taken from both.

**What differs still.** MPICH also takes two predefined names of one C type, such as `MPI_DOUBLE` and `MPI_REAL8`, for the same. That matters
only at a misaligned offset, and there Holdfast gives the standard's extent.

**Cost.** None.

**Attacked** with 3,000 random types, nested up to three deep, whose bounds were compared with MPICH's. None differed.
