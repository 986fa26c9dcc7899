# M542: a `umask` did not hold for `O_TMPFILE`, nor if it was set before joining

**How it showed.** After `umask(077)` all could read a file of `O_TMPFILE`. So they could any file that a Python program or its command made, if it had set the mask before it imported MPI.

**Cause.** The mask was applied only with `O_CREAT`, and until a process joined only its kernel heard of it.

**Fix.** `O_TMPFILE` is masked too. A process takes its mask along as it joins, unless it has only put the machine's back (`intercept/src/files/masks.rs`). A script's mask holds from the program's start.

**Test.** `tests/bugs/process/private-files-are-readable.py`.

**Cost.** None.
