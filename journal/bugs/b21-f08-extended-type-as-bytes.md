# B21: a polymorphic array could not be sent as bytes

- **Found by** varying the trigger of [B20](b20-f08-polymorphic-array.md).
- **How it showed.** With `use mpi_f08`, a `class(t)` array of an extended type gave `MPI_ERR_COUNT` when it was sent whole as `MPI_BYTE`.
- **Cause.** gfortran passes the declared type's size and the dynamic type's span, just as for a pointer to a component of type `t`.
- **Fix.** Items that begin at the start, and are more than such components hold, can only mean whole elements.
- **Test.** `tests/bugs/mpi/f08-extended-type.py`.
- **Cost.** A count that is too large for a pointer to a component is no longer always refused.
- **Refused.** Fewer bytes fit both readings, and nothing that the library is given tells the two apart. They were taken from the declared parts, and MPICH 4.0.2 gives yet other wrong bytes.
  Such a call now raises `MPI_ERR_TYPE` (`tests/bugs/mpi/f08-start-of-extended-type.py`), also for a true pointer to a component. A datatype with the extent of `t` still means the parts of type `t`.
- **Tried, to let such pointers pass again.** An array can only be polymorphic if the program has a type whose size is the span, and which extends one of the element's size. gfortran keeps a table with both for each type, for which a search of the program's data could look.
  gfortran 12 kept it in every build of four small programs, also with `-flto` or `--gc-sections`, since the code reads the span from there. But a compiler is free to fold that constant and drop the table, and the call would then send other bytes in silence. So the refusal stays, and the changelog has the way out.
