# I40: a Python rank with a `multiprocessing.Value` was never saved

- **Found by** independent testing of the fix of I4.
- **How it showed.** No checkpoint or archive followed the first such value. No release had this.
- **Cause.** Python's shared heap is an unlinked file in `/dev/shm`, which that fix took for a segment that other ranks may have.
- **Fix.** That heap is saved again, and so is a file of `O_TMPFILE`. No other rank can have opened either by name.
- **Test.** `tests/bugs/process/python-shared-value-is-never-saved.py`.
