# R113: a restart gives what it makes again another inode number

**How it shows.** After a restart, Python's `TemporaryDirectory` failed with "Cannot call rmtree on a symbolic link", and the job ended with code 1.

**Cause.** `rmtree` compares the folder's `lstat` with the `fstat` after opening it. The set must have been taken between the two. The job then removed the folder, and the restart made a new one.

**Open.** No fix has been tried. The launcher would have to give the old number for all that a rollback has made again, also after later restarts.

**Test.** `tests/bugs/process/restart-changes-inodes.py` is expected to fail.
