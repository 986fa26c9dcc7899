# M52: a child that waits for its rank's end held the job

**How it showed.** A child that has the rank's stdout, and ends when `getppid` changes, never ended. Under MPICH it does.

**Cause.** Since the fix of [M12](m12-children.md) the rank itself waited for such children, in its `exit`, to pass on their output. `mpiexec` waits after the rank has gone.

**Fix.** The rank ends after 2 s, and leaves its children's pipes to `cat`. The agent takes a rank that has ended well to be running until nothing has its stdout or stderr, so a loss meanwhile replays it.

**Test.** `tests/bugs/process/child-awaits-ranks-end.py`.

**Cost.** A daemon that keeps the rank's stdout holds the job, as under MPICH, also if it was started before the rank joined. If a rank is lost after it has left one of its files to a child, the job may stop.

**Open.** A child's guard reports through the rank's memory, and only the rank finds files on a machine without the job's directory. In those two cases the exit still waits: for good if the child has a stream, and else for 30 s.
Then the child is killed and the code is 1, since nothing tells a daemon from a child with work left. `repeated-daemon-fails-job.py` is expected to fail.

**Attacked** with children that print across the rank's end, wait for their stdin's end, have a parent-death signal, or began before joining. No job hung or lost a byte, but see [M332](m332-left-childs-output-is-lost.md).
When the agent was killed while the job waited for a child, the replay stopped the job rather than append twice.
