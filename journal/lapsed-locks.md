# A lock that has lapsed needs consent (M11)

## The problem

`attach` [judged a lapsed lock](current-or-refused.md#m11-a-lock-that-has-lapsed) by its file's size and time. A lock file with unchanging text guarded a counter, and two updates left 1, with code 0.
`restart` did not look at all.

## The rule

A rank's lock has lapsed unless the keeper hands it over. `attach` and `restart` then name it, and change nothing without `--force`.
The versions in each commit, their unsynced note, and the test for empty files are gone. The stored field stays, empty, so the format is the same.

Nothing could do better. The locks end with their computer, a lock may guard anything, and to take and release one leaves no trace. So a harmless lapse and a harmful one look alike.

## What it costs

A job that has an HDF5 or netCDF-4 file open without MPI-IO holds a lock. A standby on another computer went on with such a job in 18 of 18 runs, and now waits for its user. So does a restart, also that of `--auto-restart`, if the set has a lock.
`HDF5_USE_FILE_LOCKING=FALSE` avoids that. A launcher that is replaced on its own computer still gets the locks from the keeper.

**Not taken.** To trust unchanged files that begin with HDF5's signature: that guesses what the lock is for. To give locks an option of their own: the variable is that already.

## Tests

`lock-file-with-text-lapses-unseen.sh`, `restart-refuses-lapsed-lock.sh` and `lock-outlasts-launchers.py`. `lock-lapses-with-keeper.sh` asks that the lock hold, and is expected to fail.
