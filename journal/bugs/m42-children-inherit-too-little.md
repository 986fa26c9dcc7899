# M42: commands and children lack their rank's environment and open files

**How it shows.** A command printed an empty variable, and a child counted 0 bytes of 5, with code 0. A program that called `execv` on itself before `MPI_Init` ended
with "the descriptors that Holdfast gave this rank were closed".

**Cause.** A command has the launcher's environment. A child inherits the placeholder of a job's file. A program that is linked against MPI has joined before `main`.

**Fix.** A command's request carries what has changed in the environment since the rank joined, with `PMI_RANK` and all that a script has set. The whole environment would differ
between machines, and so on a replay. A child gets its machine's file at the same path and position, or else a descriptor whose reads fail ([M12](m12-children.md)).

**Test.** `tests/bugs/process/children-inherit-too-little.py`.

**Cost.** The requests for commands have a new field. A child's reads do not move the rank's position.

**The `execv`.** A rank that has received no message passes its streams, its place in the journal and its first environment on to its own program (`intercept/src/files/exec.rs`). That begins with a determinant,
so that a replay's first run does not read ahead into the second's records. If the call then fails, the job stops. It passes on its `umask` too, and the names and positions of its open files, which are opened again.
Tests: `program-executes-itself.py`, `executed-again-and-lost.py`, `executes-itself-with-a-file.py` and `executed-again-keeps-files.py`.

**Open.** Threads, children, a waiting script, and open files that are locked, nameless, a standard stream or outside the job's directory are not passed on, so such a program still ends the job (`executes-itself-with-a-lock.py`).

**Attacked** by replaying a rank that extends `LD_LIBRARY_PATH` and runs a command, which was right. By reading, a replay from the start would stop as "not deterministic" on a machine where that variable begins otherwise,
as with Holdfast in another folder. A file without a name does not reach a child: [M53](m53-child-and-open-files.md).
A program that executes itself three times, appending and printing in each run, also outlives three kills, with and without checkpoints and under `--protect global`.
So does one that keeps its `umask`, and a file that it made with `O_EXCL` under two descriptors, through four kills.
