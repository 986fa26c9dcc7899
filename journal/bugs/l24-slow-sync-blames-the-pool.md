# L24: a launcher that stood still in a sync said that the pool had no majority

**How it showed.** On a busy disk, `a_fortran_program_for_open_mpi_is_named_as_such_…` found a needless "paused: no majority of the coordinators can be reached".

**Cause.** Since [L2](l2-end-before-durable.md) the launcher syncs whole file systems after a script, which took 10 s. It read no news meanwhile, and took that for the pool's silence.

**Fix.** After a standstill of 2 s it has 3 s to hear of a majority again (`Launcher::handle_standstill`). The sync still holds the launcher up.

At first each standstill gave that time anew, so a series of them could hide a real loss, and a launcher that was paused for another reason got none. Now any launcher gets it that has not said so yet,
for three standstills in a row without news of a majority.

**Tests.** `tests/bugs/process/slow-sync-blames-pool.py` and `paused-launcher-blames-pool.py`. The bound of three has none.

**Cost.** A real loss of the majority is told up to three slow syncs late.

**The pool also called such a launcher silent,** after 5 s, and a standby took its job. A thread now repeats its pings while its loop is held up, for two minutes at most (`launcher/src/uplink.rs`, `slow-sync-silences-launcher.py`).

**Not taken.** A sync on another thread. No reply may leave before it ends anyway, and any other call on a busy disk can take as long.

**Attacked** with all agents stopped for 20 s, in a job whose launcher also had writes of 5 s. The real loss of the majority was told, and no other.
