# M52: a child that waits for its rank's end holds the job

**How it shows.** A child that has the rank's stdout, and ends when `getppid` changes, never ends. After five seconds the job says that it waits for a child. Under MPICH it ends.

**Cause.** Since the fix of [M12](m12-children.md) the rank itself waits for such children, in its `exit`, to pass on their output. `mpiexec` waits after the rank has gone.

**Open.** The agent would have to keep the rank's group and streams after the rank's end, and a loss meanwhile would have to replay it. A limit on the wait would again cut off children that have work left, with code 0, which is worse.

**Test.** `tests/bugs/process/child-awaits-ranks-end.py` is expected to fail.
