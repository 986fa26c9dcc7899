# B188: every collective waits for messages that are sent only after it

- **Found by** independent testing of the fix of [Z6](z6-forgotten-receive.md).
- **How it shows.** A chain of 8 ranks keeps a receive for a stop, which it tests at each step. Each step posts a receive, calls a barrier, works for 40 ms, sends and waits. That takes 8.1 s where it took 1.0, without any loss:
  the ranks work one after another. It needs requests that are copied out of one variable, or any build for Open MPI or the MPI-5 ABI. Fortran's bindings do not show it.
- **Cause.** `mpi/src/overwritten.rs` stays at `Seen::Overwritten` until that first receive ends, although the program tests it: `request::phase` does not call `note_end`.
  The layers for other ABIs put each request at one address, so it looks overwritten. `linger` then waits in every collective, and is never in vain, since the message comes within a second.
- **Fix.** A test counts as proof of a copy, as a wait does. A receive that is never tested makes a rank wait in vain, once.
- **Test.** `tests/bugs/mpi/collective-lingers.py`.
