# A13: a command's failed write could pass as synced

- **Found by** a review of the design.
- **How it showed.** On a thin disk that had run full, the job ended with 0 without the command's bytes.
- **Cause.** Each `syncfs` had a new descriptor, which hears of no error that anybody has been told of.
- **Fix.** The launcher opens the file systems in use before a command or child starts, and any other before a command first changes it. It syncs through those descriptors.
- **Tests.** In `tests/bugs/power`: `failed-write-seen-by-another.py`, `failed-write-on-a-new-mount.py` and `failed-write-of-a-child.py`.
- **Cost.** Those file systems are busy while a command runs, and from the first child to the job's end.
- **Tried in vain.** Opening a mount on the thread that hears of the change. That has a table of descriptors of its own, so the launcher later closed another file.
- **Left.** A child's write on another computer, or on a mount below a writable folder that only children use, is synced by name. That misses an error which another program's `fsync` of the file has had.
