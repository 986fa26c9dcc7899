# M760: copies of a type had other bounds than the standard's

**How it showed.** Random types, nested up to three deep, were compared with MPICH 5 and Open MPI in bounds, true bounds, size and packed bytes.
In a program for Open MPI, an `hvector` of two doubles 9 bytes apart had an extent of 17, and 24 there, so an array of them was sent from other bytes.
In any program, an empty type that was placed by `hindexed` or a structure had bounds, where MPICH and the standard give 0.

**Cause.** Only structures were rounded to their alignment, as in MPICH. The displacements of empty types counted.

**Fix.** For Open MPI the other constructors round too (`Layout::copies`). A type with neither data nor explicit bounds has bounds of 0.

**Test.** `a_structure_has_the_bounds_of_the_mpi_that_its_program_was_built_for`, whose program printed `0+9 1+9` for the empty types and `0+17` under Open MPI before.

**Cost.** None.

**What differs still.** Of 15,000 types without empty parts, one differs from MPICH. In each kind of difference that was examined, the other library departs from the standard:

- MPICH counts empty members in the *true* bounds, as it does the first column of some cyclic `darray`s that lack it, and gives blocks of length 0 bounds. It steps the wrong way between contiguous types of negative extent.
- Open MPI rounds after each block, so that misaligned blocks in falling order grow by more than their alignment. It misplaces a stride of -1 byte.

Open MPI also packs a few types of complex numbers unlike MPICH and Holdfast. Like both libraries, and unlike the standard, Holdfast counts an empty member in the bounds of a structure that has data.

**Attacked.** Of 20,000 other random types, with empty parts, pairs and complex numbers, the fix brought 364 to MPICH's bounds and took none from them. For Open MPI it brought 967 and took 257.
Those are 256 empty types to which Open MPI gives bounds, as in an `hvector`, and one structure with such a member, which now has the standard's. An empty type serves as a file's view and in a message as before.
