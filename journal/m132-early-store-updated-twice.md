# M132: a restored rank read its own later updates of a file that it had opened before joining

**How it showed.** A Python made an HDF5 file of 800 kB, joined, added 1 to a number in it, and was lost. The result was 2, with code 0.

**Cause.** Such a file [stays the machine's](s40-early-file-voids-checkpoint.md), and no checkpoint has its contents. Since the second fix of [R41](r41-calls-that-bypass-the-launcher.md) the rank was saved as it joined.
Before, it replayed from the start until its first checkpoint, and so made the file anew or stopped.

**Fix.** A process that has a file of its machine's open for both reading and writing is not saved as it joins (`intercept/src/startup.rs`).

**Test.** `tests/bugs/process/early-store-is-updated-twice.py`.

**Cost.** Until its first checkpoint such a rank may repeat its early actions, as in R41.

**Open.** After any checkpoint the update is still made twice (`tests/bugs/process/saved-store-is-updated-twice.sh`). Under `--protect global`, another late rank brings that about at once.
Refusing all snapshots would leave a job with such a file without checkpoints, and would not help one that the rank has not made.
