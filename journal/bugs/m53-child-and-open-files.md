# M53: a child does not share its rank's open files

**How it shows.** `subprocess.run(["cat"], stdin=TemporaryFile)` fails to read, and a program that does not look at its status goes on with nothing. A rank that writes to a log
while its child does finds the child's lines after its own. If a handler of `SIGCHLD` collects the child, or that signal is ignored, they come only at the rank's exit.

**Cause.** A job's file is open only in the rank's memory. A child gets its machine's file of that name, or a pipe whose bytes the rank writes at a point that a replay repeats ([M12](m12-children.md)).

**Fixes** (`intercept/src/files/children`).

- If a file that is open for reading no longer has the name under which it was opened, the rank reads it before the start, and the child gets a sealed copy in memory (`inheritance.rs`).
- For a larger one than 256 MiB, or 16 MiB after a plain `fork`, the child gets a sparse file of zeros. So it does for a file that its machine lacks, or that has changed since its first run.
  If that has been read when a child is collected, the job stops (`decoy.rs`). That now also holds where `SIGCHLD` is handled or ignored ([M340](m340-child-cannot-write-update-file.md)).
- Before each call on a file that a child may still write, and before each command or child, the rank writes what has come so far (`writes.rs`). The number of bytes is a determinant.
  A replay waits until the child has written that many again, or takes them from the transcript.

**Tests.** In `tests/bugs/process`: `child-misses-nameless-input.py`, `child-misses-large-nameless-input.py`, `child-reads-nothing-unnoticed.py` and `child-writes-out-of-order.py`.

**Cost.** A fork does not show which descriptors the child will use, so each start copies every such file, Fortran's scratch files too. It also asks the launcher once or twice about each file that is open for reading.
While a child has a file for writing, and once afterwards, each call on it takes about 0.3 ms more and makes a determinant, of a new kind. A child that runs again must repeat the bytes that have so been written, or the job stops.

**Second fix** (`children/backlog.rs`). Calls of other threads, of a thread without MPI, and under another name still overtook the child. Such a call now writes a copy of what has come so far, and records those bytes by its own number.
So a replay waits for no child, and the child's own thread makes the same calls as before; it only leaves out what has been written. Other names are found by `stat` on the rank's machine.
The tests are `thread-overtakes-childs-write.py` and `childs-writes-are-overtaken.py`. The cost is a record for each such call while the child has the file, and those bytes are in the determinant log and twice in the rank's memory.
A child that runs again must repeat them, or the job stops. Once any child has had a file to write, each call on a job's file makes two more system calls.

**Open.**

- A larger file ends the job (`child-misses-huge-nameless-input.py`). A copy of any size would exhaust the memory of a rank whose child never reads it.

**Third fix.** The child gets [the real file](../lent-files.md), since a reader that only the child had told missed its writes. The fixes above now serve only files that cannot be lent.

**What failed.** Passing the writes on before each message. Another rank then found them, also in a replay (`rank-misses-others-childs-write.py`), and a barrier beside such a child took 536 µs instead of 18.
But a child that logs times or loads beside its rank then had its first lines in the file at once, and could not repeat them. So any loss of that rank stopped the job, which now goes on. That is far more common, and the change was undone.
Recording the bytes instead would splice the output of two runs.

**Rejected.** No record while the child is silent. A replay could not tell from a missing one whether it has passed the end of its log.

**Attacked** with two ranks that each share a log with 50 children, take turns with them across a barrier, and rename the log half way. After four kills among frequent checkpoints the logs were those of MPICH.
The second fix was attacked with threads that write or read in turns with a child, or race it, and with a link to the log, under one or two kills each; and with a child that had written 300 MiB. The logs were those of MPICH.
Daemon threads that ran children across the rank's exit made its first version stop one job of fifteen, with no fault. The exit now leaves out what another thread is about to write, and 120 such jobs ended well.
Pools whose children and threads share a log replay, also after two kills. But a child that logs times while another thread writes that log now stops the job if its rank is lost meanwhile (`timed-child-shares-log.py`, expected to fail).
That is the cost above. The fix stays, since the same program used to get its lines in the wrong order, with code 0.
