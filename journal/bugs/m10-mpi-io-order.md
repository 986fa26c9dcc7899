# M10: MPI-IO wrote to the wrong file in atomic mode, never saw it grow, and reordered collective writes

**How it showed.** After an open file was renamed, atomic writes landed in whatever had its name. A rank that polled `MPI_File_get_size` waited for
ever. Of two collective writes through one view, the earlier could land last.

**Cause.** Atomic mode opened the path again for each access, to get round the cache, and the size came from that cache. Collective accesses had a barrier only when direction or view changed.

**Fix.** Taking the lock now ages the cache ([M4](m4-stale-file-views.md)), so atomic mode uses the open descriptor, and takes the lock for the size too.
Every blocking or split collective access begins with a barrier.

**Tests.** `atomic-wrong-file.py`, `atomic-stale-size.py` and `collective-overwrite.py` in `tests/bugs/mpi`.

**Cost.** Each collective access has a barrier, after which it may wait a few milliseconds for the launcher. A series of them paid that once.
MPICH's `writeall` tests did not fit their time limit until [M410](m410-collective-access-waits.md) was fixed.
Non-blocking collectives may not wait for other ranks, and are ordered only as the standard says.
