# B21: a polymorphic array could not be sent as bytes

- **Found by** varying the trigger of [B20](b20-f08-polymorphic-array.md).
- **How it showed.** With `use mpi_f08`, a `class(t)` array of an extended type gave `MPI_ERR_COUNT` when it was sent whole as `MPI_BYTE`.
- **Cause.** gfortran passes the declared type's size and the dynamic type's span, just as for a pointer to a component of type `t`.
- **Fix.** Items that begin at the start, and are more than such components hold, can only mean whole elements.
- **Test.** `tests/bugs/mpi/f08-extended-type.py`.
- **Cost.** A count that is too large for a pointer to a component is no longer always refused.
- **Left.** Fewer bytes fit both readings, and are taken from the declared parts. Nothing that the library is given tells the two apart.
  MPICH 4.0.2 is wrong there too. `tests/bugs/mpi/f08-start-of-extended-type.py` is expected to fail.
