# Q26: the undo log writes a sparse file's holes as data

- **Found by** independent testing of MPI calls.
- **How it shows.** A job with an archive empties or overwrites a sparse file. The undo log stores the holes as data, which may fill the disk and pause the job.
- **Cause,** by reading. The undo log copies the whole range that is cut off. Its code was not read for this.
- **Test.** `tests/bugs/operations/archive-fills-holes.py` is expected to fail.

**Open.**
