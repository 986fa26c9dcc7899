# M338: stdout that was led into a child was lost

**How it showed.** A rank started `tee`, and put that pipe in place of its stdout. The job printed nothing, with code 0. MPICH prints it.

**Cause.** A child's stdout is passed on to the rank's descriptor 1, whatever that has become.

**Fix.** The child's monitor keeps the streams with `O_PATH`, and the exit puts them back (`intercept/src/files/children/exit.rs`).

**Test.** `tests/bugs/process/stdout-led-into-child.py`.

**Cost.** Two more `open` calls at each start of a child.

**Open.** Before the exit the descriptor is the program's, so the output is still lost if it collects the child without restoring stdout, or calls `exec` (`stdout-led-into-child-before-exec.py`, expected to fail).
Passing it on at such an `exec` was tried: the child got its own output back, and the job hung. Now stderr says that it is lost.
