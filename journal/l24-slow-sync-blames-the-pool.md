# L24: a launcher that stood still in a sync said that the pool had no majority

**How it showed.** On a busy disk, `a_fortran_program_for_open_mpi_is_named_as_such_…` found a needless "paused: no majority of the coordinators can be reached".

**Cause.** Since [L2](l2-end-before-durable.md) the launcher syncs whole file systems after a script, which took 10 s. It read no news meanwhile, and took that for the pool's silence.

**Fix.** After a standstill of 2 s it has 3 s to hear of a majority again (`Launcher::handle_standstill`). The sync still holds the launcher up.

**Test.** `tests/bugs/process/slow-sync-blames-pool.py`.

**Cost.** A real loss of the majority is told only 3 s after the last such standstill, so a series of slow syncs delays that for as long as it lasts.

**Attacked** by reading, which found that, and that a launcher which is paused for another reason gets no such time.
