# M540: `munmap` and `truncate` released record locks, and closing a duplicate did not

**How it showed.** A rank was given an `fcntl` lock that another still held, after that had mapped the file twice or had called `truncate` on it. And it was refused one that another had given up by closing a duplicate descriptor.
The code was 0, and there was no fault.

**Cause.** Locks were released whenever a handle was closed. Holdfast opens handles of its own, as to watch a mapping, and duplicates share one.

**Fix.** Closing such a handle releases nothing, and closing a duplicate releases the record locks (`files/src/client/contents.rs`).

**Test.** `tests/bugs/process/record-lock-ends-wrongly.py`.

**Cost.** Closing a duplicate waits for the launcher, if the rank has taken a record lock on the file since.

**Attacked** with two ranks that write to one SQLite file, through kills, `attach` and `restart`. The table was that of MPICH.
