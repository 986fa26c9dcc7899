# B18: a non-blocking receive into `cells%id` is lost

- **Found by** varying the trigger of [B1](b1-f08-sections.md).
- **How it shows.** With `use mpi_f08`, the array keeps its old values after `MPI_Wait`, with code 0. MPICH 4.0.2 does the same.
- **Cause.** gfortran copies a component of an array of structures to a temporary before it calls a procedure that is not `BIND(C)`, even if the dummy argument is
  `ASYNCHRONOUS` (`-fdump-tree-original` of version 12; version 15 gives the same result). The library never learns the array's address.
- **Closed as MPICH's own limit.** No library can mend a binary. A pointer to the component was thought to be passed without a copy, but gfortran 12 copies one that the same procedure has assigned.
- **Tried in vain,** for the module of our `mpifort`, on a small interface with gfortran 12.2:
  - `TARGET` on the dummy and the actual argument. The copy is still made.
  - `BIND(C)`. The component then arrives with its own address and stride. But any polymorphic array crashes the compiler (`gfc_conv_gfc_desc_to_cfi_desc`),
    so programs that run today, as on MPICH, would no longer build. No generic name can have both forms, since `TYPE(*)` is distinguishable from nothing.
- **Test.** `tests/bugs/mpi/f08-component.py` shows that both give the same, and that a strided datatype works.
