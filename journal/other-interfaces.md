# Programs built for Open MPI, and the MPI-5 ABI

In Debian, 221 packages link Open MPI and 15 link MPICH.

**Decision.** One layer, `crates/abi`, serves the standard's interface and Open MPI's C interface over the same library. The
two differ only in data: both have handles of a pointer's size, and a status that begins with source, tag and error. So
`constants.txt` has a column for each, and the layer picks one by the name that it was loaded under. Its entry points are
generated from MPICH's `mpi.h`, which is the list that the library's own exports are tested against: a parameter's type and
name say how it is converted. A call that the library gains needs no change in the layer.

| Question | Options | Chosen |
| --- | --- | --- |
| Where to convert | In each call of the library, which would slow MPICH's programs too; or in a layer | A layer |
| What to generate from | The library's Rust signatures, where a datatype is an `i32` like any other; or the header | The header |
| The library is preloaded, and has the same `MPI_` names | Have the launcher read the program, which misses those that scripts start; or start the process again with the layer first | Start again (`intercept/src/other_interfaces.rs`) |
| Reductions have no argument for a closure | Code made at run time, which a checkpoint would have to carry; or 128 fixed trampolines | Trampolines |

None of the rejected options was built, and the layer's cost a call has not been measured.

**Open MPI's Fortran is not thin.** Its handles are other integers, its status has another length, its `MPI_IN_PLACE` is a
common block, and `use mpi_f08` has a library of wrappers with Open MPI's own names. That would be a second set of bindings,
so such a program was at first refused by name. [It is served now](replaced-libraries.md).

**How it was checked.** `tests/programs/conversions.c` uses each kind of argument. But for its windows, which came later, it
also passed under MPICH 5.0.2's own `libmpi_abi` and under Open MPI 5.0.11. Debian's ScaLAPACK for Open MPI 4.1 passes its
80 checks while two machines are destroyed. The layer exports every function that MPICH's `libmpi_abi` does.

**A wrong guess.** The integers of `MPI_Type_get_contents` looked like plain numbers. They include an array's order and distribution.
