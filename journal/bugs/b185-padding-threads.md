# B185: `long double`s that threads have computed stop the job after a loss

- **Found by** independent testing of the fix of [Z7](z7-quad-as-long-double.md).
- **How it shows.** An OpenMP loop with a dynamic schedule fills rows by way of a local array, and the rank gathers them as `MPI_LONG_DOUBLE`. The values are the same in every run.
  After one loss the job ends with "rank 1 is not deterministic" (5 of 5 runs; 0 of 5 before that fix, and 0 of 1 with one thread). It breaks P7 and P60.
- **Cause.** `basic_layout` in `mpi/src/datatype/predefined.rs` now gives `Element::LongDouble`, so `Buffer` sends the six bytes of padding, and the replay's check compares them. They hold what the thread's last row left on its stack.
  The documents' advice, to describe the data by a datatype, is already followed.
- **Possible fix.** Keep the bytes only where they can be a `__float128`: zero them if the first ten are a valid x87 number and the program has no quadruple arithmetic (`libquadmath`, `__addtf3`, `__multf3`).
- **Test.** `tests/bugs/mpi/padding-threads.py`.

**Open.** Z7's fix stays, since that bug was a wrong answer with code 0, and this is a stop. No rule tells the two kinds of number apart: the first ten bytes of 3.25 are a valid zero, and `__multf3` is linked statically.
