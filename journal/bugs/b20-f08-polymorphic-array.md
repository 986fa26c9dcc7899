# B20: a polymorphic array was scrambled by `use mpi_f08`

- **Found by** independent testing of the fix of [B1](b1-f08-sections.md), which caused it. It was never released.
- **How it showed.** A `class(*)` array of integers summed to `2 4 4 6` for `2 4 6 8`.
- **Cause.** We trusted the descriptor's element size. gfortran 12 and 15 give 8 there for `class(*)`, and the declared type's size for `class(t)`. Only the span is right.
- **Fix.** For `class(*)` the span is the size. A `class(t)` array is described like a pointer to a component, so there the span counts if it is the datatype's extent.
- **Test.** `tests/bugs/mpi/f08-sections.py`.
- **Cost.** None.
- **Left.** [B21](b21-f08-extended-type-as-bytes.md).
