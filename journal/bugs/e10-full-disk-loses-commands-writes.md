# E10: a full disk at the launcher lost a command's writes

- **Found by** independent testing with recorded histories.
- **How it showed.** The disk was full for 4 s while a rank appended by `system()` and ignored the status. The file lacked those lines, and the code was 0.
- **Cause.** A command got the kernel's `ENOSPC`. Only the launcher's own writes were tried again.
- **Fix.** The preloaded retry library, which scripts now get too, makes such a call again five times a second. stdio calls `write` within libc, so libc's own function is made to jump there.
  Before each pause the library asks its supervisor, by a `mkdirat` that means nothing to the kernel. So the job pauses and names the file, and a daemon that outlives the job gets the error.
- **Test.** `tests/bugs/process/command-loses-lines-on-a-full-disk.py`.
- **Cost.** Two `mprotect` calls and a page for each process. A command that fills a disk on purpose pauses the job. `fallocate` still fails, since it asks whether there is room.
- **Rejected.** Holding a command back while the disk is full misses one that fills meanwhile. Having the supervisor make each `write` would serve static programs too, for two context switches a call, on pipes as well.
- **Children** ask their rank's supervisor in the same way, which tells the launcher. A command that replaces its `LD_PRELOAD` (E82) gets the library back at its `execve`, as children do (`child-loses-lines-on-a-full-disk.py`).
  At first no child's question arrived: it had the mark that lets Holdfast's own calls pass the filter.
- **Static and 32-bit programs** are made to ask by their [tracer](../tracer.md), which also finishes a write of which the disk has taken a part (`static-command-loses-lines.py`, `programs-without-library-lose-writes.py`).
- **A child that has outlived its rank** waits too, as long as its job lasts. After that it gets the error, as under any MPI. Every command now has a supervisor to ask, also under `--tmp` with `--allow-ipc`.
