# L18: stdout to a pipe went no faster than one sync for each 4 KiB

**How it showed.** After [L1](l1-launcher-power-cut.md) had made syncing the default, the 150 MB of `pause-cuts-stdout.py` took over 70 s on a busy disk, even without a fault.

**Cause.** A pipe cannot be asked what it has taken. To be unsure of only 4 KiB after a power cut, the launcher must sync its count before each write.

**Tried, and undone.** While a pipe's reader kept up, one synced record named the rest of a portion, and the count went on in the kernel's cache. A real cut in a flood then showed 2.3 MB twice,
where 4 KiB are promised. Between any two writes that together exceed that, something must become durable, so no scheme has both the bound and the speed. The bound was kept.

**Test.** `tests/bugs/power/cut-in-a-flood.py`.

**Cost.** Output to a pipe or terminal goes at 4 KiB for each sync: about 15 MB/s where one takes 0.2 ms, and 2 MB/s on that busy disk. Output to a file, `--sync-files never` on a named pool, and a local pool without an archive are not
held back. `--sync-files always` is now another name for the default.

**Attacked** by looking for a scheme with fewer syncs. There is none: after a cut only the disk can say how far the reader has got, so it must change once for each 4 KiB.
`pause-cuts-stdout.py` therefore runs with `--sync-files never`, the default when it showed R7, and `cut-in-a-flood.py` covers a flood under today's.
