# M530: `zip` stopped the job if its stdout was the rank's file

**How it showed.** `subprocess.run(["zip", "-", …], stdout=file)` stopped the job with code 1. Before the third fix of [M340](m340-child-cannot-write-update-file.md) it wrote a valid archive.

**Cause.** `zip` finds out whether it can seek by asking for the position and seeking to the answer, which is -1 on a pipe. Every `SEEK_SET` counted as a refused call.

**Fix.** One to a negative offset does not, if the process has written nothing since it asked for that pipe's position (`intercept/src/files/children/refusals.rs`). On a file it would move nothing.
A child that asks, writes, and then seeks back to mend its header still stops the job.

**Test.** `tests/bugs/process/childs-probe-stops-job.py`.

**Limits.** A child that asks again between its write and the seek back, and looks at no result, goes unnoticed. The archive is in `zip`'s format for pipes, so its bytes differ from those under MPICH.

**Attacked** with `zip`, `tar z` and `sort`, each with a rank's file for its stdout, through kills, `attach` and `restart`. Each archive was valid and complete.
