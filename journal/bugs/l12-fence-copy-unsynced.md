# L12: the fence's unsynced copy could lose a whole file

**How it showed.** A rank was lost in a bulk write. After a cut, nothing was left of the 128 MiB that the file had had before the job.

**Cause.** The copy was renamed over the file without a sync, unless `--sync-files always` was given.

**Fix.** The copy is always synced first, and its folder with the next commit or at the end.

**Test.** `tests/bugs/power/fence-copy-loses-old-data.py`. It first lost a rank amid a [direct write](l17-nobody-fences.md). Those are gone, but the copy remains for [a silent child](../silent-writers.md), so it now loses one of those.

**Cost.** A fence waits until the disk has the copy.

**Attacked** only by reading the change, which showed no fault.
