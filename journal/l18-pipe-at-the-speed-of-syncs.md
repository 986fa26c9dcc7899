# L18: stdout to a pipe went no faster than one sync for each 4 KiB

**How it showed.** After [L1](l1-launcher-power-cut.md) had made syncing the default, the 150 MB of `pause-cuts-stdout.py` took over 70 s on a busy disk, even without a fault.

**Cause.** A pipe cannot be asked what it has taken. To be unsure of only 4 KiB after a power cut, the launcher must sync its count before each write.

**Fix.** Once 32 writes in a row have not filled a pipe, one synced record names the rest of that portion, and the count goes on in the kernel's cache until the portion ends or the reader stalls
(`cli/src/spool/cursor.rs`). A launcher under the same kernel still finds it exact. One under another names all that is in doubt, shows it, and does not exit with 0.
Terminals, sockets, network file systems and `--sync-files always` sync each write, as they always have. So only a case that used to have no sync at all has the wider doubt, and there the cut takes the pipe's reader too.

**Tests.** `tests/bugs/process/pause-cuts-stdout.py` for the speed, and `power/cut-in-a-flood.py` for what a real cut then shows.

**Cost.** The format of `stdout.shown` changed.
