# M580: another thread's `getcwd` stopped a replay

**How it showed.** A rank had entered a folder, and a thread without MPI called `getcwd` in a loop, as Python's `os.path.abspath` does. The job took over three times as long, and after a kill it was stopped as not deterministic, or the rank crashed.

**Cause.** The fix of [M473](m473-working-directory-renamed.md) made each `getcwd` a request, and a replay must repeat all requests. Such a thread asks as often as timing has it.

**Fix.** It is given the last known path, as it was before (`intercept/src/files/mod.rs`).

**Test.** `tests/bugs/process/threads-getcwd-stops-replay.py`.

**Cost.** After another's rename that path is the old one, until any thread uses a relative name or one with MPI asks.

**Attacked** with a thread that calls `abspath` all along while two ranks enter, rename and remove folders, through kills before and after checkpoints and in the replay, a drain, a lost machine, three `attach`es and three `restart`s. All was as under MPICH.

**Later.** That cost was a wrong answer where the rank's own child or background work had renamed the folder ([M473](m473-working-directory-renamed.md)). To ask after each command and collected child missed those that still ran.
Now every thread asks, once the rank has had any process of its own, and those extra requests are gone (`threads-getcwd-follows-own-processes.py`). In such a rank, if it has entered another folder,
`getcwd` is a file call like any other, so a varying number of them [stops a replay](m9-threads-and-files.md).
Not taken: to ask only if the kernel's path has changed, since a replay finds it changed too early; or to record each call's answer, since a thread that makes fewer calls in a replay would be given an old one.

**The job's own directory** is never asked for, since no rank may rename it. But a child, command or script could, where its parent is writable, and every thread then got the old path.
Both supervisors now hold such a call against the ranks' rule, fail it and stop the job (`Maker::check_move`, `child-renames-jobs-directory.py`). To follow the folder instead would mean to rewrite the job's policy, which goes by names.
A rename's target counts only in an exchange, since `mv file .` first tries the folder itself as that.
No supervisor refuses a command that outlives its launcher, or one that needs none, as with both `--tmp` and `--allow-ipc`. Both got `EBUSY` when tried, since their sandbox makes mount points of that folder and those above it.
For a command without a mount namespace, the launcher keeps the folder open, and looks up its name
before any rank gets a command's or script's result. If it has moved, whoever did that, the job stops (`service/job_directory.rs`, `unwatched-command-renames-jobs-directory.py`).
If that happens before an `attach` has opened the command's record, it leaves with code 75 and calls the command cut short.
Not covered: what such a command has left in the background, until the next result.

**Another rank's rename (M473).** A thread without MPI still got the old path in a rank that had had no process. It now asks if its machine shows that the path no longer leads to the working directory.
That finding is recorded under the call's number, and a replay makes none of its own. The cost is a `stat` for each such `getcwd`. The test is `threads-getcwd-misses-others-rename.py`.
A machine that lacks the job's directory shows nothing, so the path stays the old one there.
