# M334: a child's output missed a file that another process had renamed

**How it showed.** A rank gave its log to a child, and a command renamed the log. What the child wrote after the rank's end was lost, or went to a new file of the old name, with code 0. Under MPICH it arrives.

**Cause.** The exit opened the file by name, and [M332](m332-left-childs-output-is-lost.md) follows only the rank's own renames.

**Fix.** As a child starts, its monitor takes the machine's file with `O_PATH`, and the exit opens it through that (`intercept/src/files/children/monitor.rs`).

**Test.** `tests/bugs/process/left-childs-file-is-replaced.py`.

**Cost.** One `open` at each start of a child for each file that it may write.

**Second fix** (`children/writes.rs`, `children/destination.rs`). The name was still used outside the job's directory, beyond 16 files, and once the rank had closed the file.
Now a file that a child may still write stays open at the launcher when the rank closes it, without its locks, until the rank finds that child's pipe closed. That is the determinant of [M53](m53-child-and-open-files.md), so a replay closes it at the same point.
Where the monitor lacks the file, the exit asks the launcher for its present name. No output is dropped any more: where it cannot be written the code is 1, and a child with a file that only the rank can write
is [waited for](m52-child-awaits-its-rank.md). The tests are `childs-closed-file-is-renamed.py` and `childs-output-is-misdirected.py`.
The cost is a descriptor of the launcher's for each such file, at most 256 a rank, and a determinant as the child is collected.

**Open.** Only the thread that has started the child keeps its files, since what another would find depends on timing, and the request to close must repeat.
After another thread's `close` the name is used, and the job stops if that leads to another file or to none (`other-thread-closes-childs-file.py`, expected to fail).

**Attacked** by 22 programs beside MPICH. The first fix lost or misdirected output in 14, with those of [M338](m338-stdout-led-into-child.md). A log that was removed and made anew got the old child's lines.

**What is open** shows in `tests/bugs/process/piped-childs-file-is-renamed.py`, expected to fail.
