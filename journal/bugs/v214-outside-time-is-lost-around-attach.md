# V214: a time that another program has set is missed around an `attach`

- **Found by** seed 1802180630 of the [file oracle](../file-oracle.md), once. Five more runs were right.
- **How it showed.** A rank writes a file, and the launcher is lost before it has committed that. Another program then sets that file's time. After `attach` the file had the present time, and the job ended with 0.
- **Cause.** The successor writes the same bytes again, since after a failed sync they may be in the cache alone. That moves the file's time. Without [the ledger](../proof-or-refusal.md) it did not even know that the write was made.
- **Fix.** A file whose status has changed since its last write may have had its time set. For such a file:
  - Writes in doubt count as made, without the ledger too, if all their pages have their last versions and the change is later than the doubt (`MadeWrites::respect_set_time`).
  - Bytes that a read with `O_DIRECT` finds on the disk are not written again. That counts only where `statx` reports such reads, since some file systems take the flag and use the cache.
  - After any other write the time is put back (`disk::write_again`). If the file is another user's, `attach` refuses instead, and names it.
- **What it costs.** That refusal also follows a mere `chmod` or renaming of another user's file, on a file system without direct reads. No test reaches it.
- **Tests.** `attach-replaces-others-time.py` and `attach-without-ledger-replaces-others-time.sh` in `tests/bugs/operations`, and a unit test in `disk.rs`.

A write that reaches the file only after the time was set still moves it, as a delayed write does on NFS. [The manual](../../docs/files.md) promises other programs a rank's writes only once it has closed or synced the file.
A write that is repeated just as the time is set, or by a successor that is lost before it has put the time back, counts as delayed likewise.
