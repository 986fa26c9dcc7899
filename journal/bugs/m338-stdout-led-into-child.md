# M338: stdout that was led into a child was lost

**How it showed.** A rank started `tee`, and put that pipe in place of its stdout. The job printed nothing, with code 0. MPICH prints it.

**Cause.** A child's stdout is passed on to the rank's descriptor 1, whatever that has become.

**Fix.** The rank holds each stream with `O_PATH` while a child may write to it, and opens that if the number leads elsewhere by then (`intercept/src/files/children/destination.rs`).

**Tests.** In `tests/bugs/process`: `stdout-led-into-child.py`, `stdout-led-into-child-before-exec.py` and `childs-output-is-misdirected.py`.

**Cost.** Two descriptors while the rank has a child. An `exec` that [must wait](m52-child-awaits-its-rank.md) for such a child, whose pipe it keeps open, stops the job after 30 s.

**What failed.** At first the child's monitor held the streams, and the exit put them back. That did not help if the program collected the child, or called `exec`.

**Attacked** by redirecting stdout to a file or `/dev/null` beside a child, and by closing the duplicate that the child had been given. Under the first fix each lost the child's output, with code 0.
