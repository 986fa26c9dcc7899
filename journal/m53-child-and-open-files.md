# M53: a child does not share its rank's open files

**How it shows.** `subprocess.run(["cat"], stdin=TemporaryFile)` fails to read, and a program that does not look at its status goes on with nothing. A rank that writes to a log
while its child does finds the child's lines after its own. If a handler of `SIGCHLD` collects the child, or that signal is ignored, they come only at the rank's exit.

**Cause.** A job's file is open only in the rank's memory. A child gets its machine's file of that name, or a pipe whose bytes the rank writes at a point that a replay repeats ([M12](m12-children.md)).

**Fix, in part.** If a file that is open for reading no longer has the name under which it was opened, the rank reads it before the start, and the child gets a sealed copy in memory (`intercept/src/files/children/inheritance.rs`).

**Test.** `tests/bugs/process/child-misses-nameless-input.py`.

**Cost.** A fork does not show which descriptors the child will use, so each start copies every such file, Fortran's scratch files too. It also asks the launcher once or twice about each file that is open for reading.

**Open.** For that reason a file of over 16 MiB is not copied, and a notice says so: `child-misses-large-nameless-input.py` is expected to fail. The order of writes is as it was.

**Attacked** by reading. The copy is read by requests, so a replay gets the same bytes. A child that writes to it gets an error. Nothing was found.
