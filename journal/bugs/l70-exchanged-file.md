# L70: writes were lost after an open file had exchanged its name

**How it showed.** On a named pool, what was written to a file in `/dev/shm` after a `RENAME_EXCHANGE` never reached it, and the code was 0.

**Cause.** [L5](l5-nameless-files-block-attach.md)'s fix took the target of any renaming for removed. On another file system than the launcher's records, the ranks went on with a copy.

**Fix.** An exchange keeps nothing, since both files still have a name.

**Test.** `tests/bugs/process/exchanged-file-loses-writes.py`.

**Attacked** by reading only. Nothing was found.
