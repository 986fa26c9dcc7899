# M334: a child's output missed a file that another process had renamed

**How it showed.** A rank gave its log to a child, and a command renamed the log. What the child wrote after the rank's end was lost, or went to a new file of the old name, with code 0. Under MPICH it arrives.

**Cause.** The exit opened the file by name, and [M332](m332-left-childs-output-is-lost.md) follows only the rank's own renames.

**Fix.** As a child starts, its monitor takes the machine's file with `O_PATH`, and the exit opens it through that (`intercept/src/files/children/monitor.rs`).

**Test.** `tests/bugs/process/left-childs-file-is-replaced.py`.

**Cost.** One `open` at each start of a child for each file that it may write.

**Open.** The name is still used for files outside the job's directory, for more than 16 files, and while the rank lives but has closed the file (`childs-closed-file-is-renamed.py`, expected to fail).
The monitor's descriptor did not help with the last: those bytes go through the launcher so that a replay does not repeat them, and it has closed its handle. It would have to keep that, and its locks apart, until the child ends.
