# M53: a child does not share its rank's open files

**How it shows.** `subprocess.run(["cat"], stdin=TemporaryFile)` fails to read, and a program that does not look at its status goes on with nothing. A rank that writes to a log
while its child does finds the child's lines after its own. If a handler of `SIGCHLD` collects the child, or that signal is ignored, they come only at the rank's exit.

**Cause.** A job's file is open only in the rank's memory. A child gets its machine's file of that name, or a pipe whose bytes the rank writes at a point that a replay repeats ([M12](m12-children.md)).

**Open.** A fork does not show which descriptors the child will use, so each start would have to copy every nameless file, such as Fortran's scratch files, from the launcher. That was not tried.

**Test.** `tests/bugs/process/child-misses-nameless-input.py` is expected to fail.
