# R41: file calls that bypass the launcher are not replayed

**How it shows.** Two ranks appended three lines, after one was lost. A replay's `scandirat` found a file that the rank made only later. Both jobs ended with code 0.
That breaks P22.

**Cause.** Before it joins, a process has no stream to the launcher. libc's `scandirat` makes its system calls inline, and nothing sees those of `io_uring`.

**Fix.** `scandirat` goes to `scandir`. If the journal shows that an earlier process of the rank has joined, and had no such file left on its machine, a file of the job's directory that is opened only for writing before joining, and is
there, is not written again (`intercept/src/files/early.rs`). What is still open when the process joins becomes the job's ([S40](s40-early-file-voids-checkpoint.md)).

**Rejected.** Passing over such writes on every replay: a wrapper may give the file to the program as its stdout. Sending early writes to the launcher: they hold times that cannot be recorded yet, so every replay would differ.

**Cost.** Two more determinants for such a rank.

**Tests.** `tests/bugs/process/early-write-is-doubled.py` and `tests/bugs/process/scandirat-replays-newer-folder.py`.

**Second fix.** Children's writes were still repeated, and `os.system("rm -rf out")` removed the job's results. Now a process that has run before joining waits as it joins until a checkpoint of it is saved
(`await_checkpoint` in `rank/src/snapshot.rs`). `MPI_Init` synchronises, so no replay begins at the start once the job has gone on. The rank is saved alone, since another may be slow to join; under `--protect global`, in a generation.
For a loss before that, the replay and its children are refused an append to a file that was last written between the launch and the replay's start, and the job stops (`files/early/changes.rs`).

**Its cost.** A checkpoint and a decree for each such rank: about 0.3 s for a small Python on a local pool. A job may stop needlessly if a rank is lost while it starts and others have appended to the same log.

**Its tests.** `early-command-is-doubled.py`, `early-actions-are-repeated.py` and `lost-before-joining.py`. The older ones hold a socket, so that they still replay from the start.

**Third fix.** A rank that could not be saved, or a wrapper's child, still lost its results to `rm -rf out`, with code 0. Now it records when it has joined. A replay and its children are refused removing, renaming, replacing
or emptying a file that was last written between then and the replay's start, and the job stops (`replay-discards-results.py`). Files that the rank had open on its machine are exempt, since it writes them again;
so is a wrapper's truncation, for `| tee log`. It costs a determinant, and stops a replay needlessly if a slower rank had replaced that file before joining.

**Tried: every Python joins as it is loaded.** Nothing then runs before joining, and the open scripts of R41, M46, M132, M170 and S40 passed. But two kinds of program that work today failed without any fault:
a wrapper in Python, whose child or successor finds the rank's place taken (`early-log-outlasts-replay.py`), and one that maps its file for writing (`early-store-cannot-be-mapped.py`).
When a Python starts a child, nothing tells a command that must run once at the launcher from the MPI program, which must run here.

**Fourth fix.** Writes in place, a wrapper's truncation, and changes to a file that another rank had written since the replay began still passed with code 0. Now one rule holds for wrappers and programs alike (`files/early/changes.rs`).
The replay notes each name that it writes, so any other file with a later time is the job's, however young. What would empty, replace or overwrite such a file gets a copy in the agent's folder, which later calls on that name find too.
Removing or renaming it is refused, and so is an update of a file that has been written since the launch. The job stops if a copy is still open as the rank joins.
For `| tee log`, a wrapper's child records which files the rank's other processes have open for writing, once they all wait (`files/early/writers.rs`). The test is `replay-changes-later-files.py`.

**Its cost.** A few `stat` calls for each early call of a replay, a look through `/proc` as it joins, and up to 2 s at the start for a wrapper that stays busy. A changed record. A replay stops needlessly if it removes or reads what
another replay, or a program that it cannot see, has just made.

**Open.** A rank that is lost before that checkpoint, or cannot be saved, still runs its children again, so the job may stop (`unsaved-rank-repeats-actions.sh`). So does a wrapper that is the program's parent, which a restore would lose.
Calls without libc are not seen, nor are those of a child that has left the rank's environment. Folders have no rule, since the replay's own files move their times.
If the rank had never joined, nothing tells what its first process had yet to do, so only appends and updates are refused.

**Attacked** with a write that only the first process makes, which stopped the replay ([M46](m46-early-habits-stop-replay.md)), and with `logging` and `tempfile`, which work.
The second fix was attacked with each `--protect` on one to three machines, 48 ranks, staggered starts, `holdfast check`, and a kill, crash, drain or launcher's kill during the wait. That found
[M130](m130-global-wait-in-vain.md) and [M132](m132-early-store-updated-twice.md). Also, a short job now pauses where too few disks have room, as a long one always has.

**Attacked again** with shell wrappers that remove, rename and lock files, which work. If the rank cannot be saved, a replay now stops at a status file that a command empties, or that lies outside the job's directory,
and at a file that a slower rank has replaced. Those jobs were right before, since the file was written again ([M346](m346-harmless-rewrite-stops-replay.md)).

**The fourth fix was attacked** with 17 wrappers and 10 habits of Python, killed once and twice, before and after a checkpoint, against the build before it. That found [M500](m500-own-early-file-stops-replay.md),
and more of M346. A Python that is saved as it joins gave the same bytes throughout.

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here.

## A tracer's log is declared

A review found that a replay silently repeats appends without libc to a temporary file that is older than the job. No call tells a tracer's log from a result, and a notice left the lines doubled.
So only a path in `HOLDFAST_LOCAL_PATHS` is exempt now, and any other stops the replay (`replay-meets-raw-files.py`). A rank that has only been moved repeats nothing, and needs no declaration.
