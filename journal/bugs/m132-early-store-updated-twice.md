# M132: a restored rank read its own later updates of a file that it had opened before joining

**How it showed.** A Python made an HDF5 file of 800 kB, joined, added 1 to a number in it, and was lost. The result was 2, with code 0.

**Cause.** Such a file [stays the machine's](s40-early-file-voids-checkpoint.md), and no checkpoint has its contents. Since the second fix of [R41](r41-calls-that-bypass-the-launcher.md) the rank was saved as it joined.
Before, it replayed from the start until its first checkpoint, and so made the file anew or stopped.

**Fix.** A process that has a file of its machine's open for both reading and writing is not saved as it joins (`intercept/src/startup.rs`).

**Test.** `tests/bugs/process/early-store-is-updated-twice.py`.

**Cost.** Until its first checkpoint such a rank may repeat its early actions, as in R41.

**Second fix.** After a checkpoint the update was still made twice. Now a snapshot notes each such file's size and time. If a restore finds others, the job stops at the first call that would read the file
or ask for its size (`intercept/src/files/machine_files.rs`). A rank that only writes it again goes on. The test is `changed-store-is-read-in-silence.py`.
A snapshot waits 20 ms if such a file has changed since the last, and a rank is stopped even if what it would read is unchanged.

**Third fix.** Such a file becomes the job's as the process joins, whatever its size and whoever has made it (`intercept/src/files/outputs.rs`). If the launcher has the same file, by inode and time, it is opened there as it is, so no contents
are recorded and no other rank's write is undone. Its duplicates, position and locks go with it. A replay from the start makes a new one again in the agent's folder, and stops the job rather than open an old one that has changed.
For a file that stays, a restored rank is also stopped as it appends to it or opens it anew.
The tests are `saved-store-is-updated-twice.sh`, `early-files-are-handed-over.py` and `kept-store-is-updated-twice.py`.

**Its cost.** The file's later calls go through the launcher, after one `fdatasync`. One more determinant. A lock is free for a moment; if another program takes it then, the job stops.

**Fourth fix.** Appends to a file that is not open for reading were doubled with code 0. Now a snapshot notes its size. If a restore after a loss finds it longer, and the rank appends, the file is named at the rank's end and the code is 1
(`kept-log-is-doubled.py`). A move repeats nothing, and the ticket now says which it is. The cost is code 1 where only other ranks had appended. A replay from the start is [refused an update](r41-calls-that-bypass-the-launcher.md) of such a file.

**Open.** A file stays the machine's if it is mapped, renamed, opened twice or by another thread, or is open beside such a file or a running child. The job is then lost (`tests/bugs/process/kept-store-stops-job.sh`).
Writes at a position are made again, over whatever another program has since put there. That cannot be detected: the file does not tell whose bytes it has.
Putting back saved contents would undo what other ranks have written to a common file. Refusing all snapshots would leave a job with such a file without checkpoints, and would not help one that the rank has not made.

**Attacked** with a log and an SQLite database that is only read, which go on, and with one that is written, which stopped the job before too.
Some jobs that were right then stopped, even at a drain: see [M170](m170-others-write-stops-moved-rank.md).
The third fix was tried on three ranks with a kill: HDF5, zip and temporary files, a log as stdout, and one SQLite database for all. That found [M260](m260-saved-while-joining.md). In WAL mode a database is mapped, and stays.

**Attacked again** with mpi4py, SQLite, HDF5, netCDF, locks and common files, also with four kills and a drain in one job. The results were right.
A child could no longer write through such a descriptor ([M340](m340-child-cannot-write-update-file.md)). A loop of small SQLite queries takes twice as long (14 s for 12,000, against 6.5 s).

**The fourth fix was attacked** with `logging`. A log that is opened once is handed over, and is right. If all ranks open one log twice, a kill now gives code 1 although no line is doubled: the cost above.
