# M713: an OpenMP team's commands stopped a replay

**How it showed.** A parallel loop with a static schedule called `system`, `popen` or `execute_command_line`, with another command in each pass. Every replay stopped as "not deterministic", with older builds too.

**Cause.** All commands looked alike in the order of file calls, so they reached the launcher in another order. A `pclose` looked like any other, and like a start by the thread that uses MPI.

**Fix.** A command is its own hint ([M420](m420-threads-children.md)), and a `pclose` is a kind of its own, with the hint of its thread's last start (`intercept/src/files/order.rs`).

**Test.** `tests/bugs/process/teams-commands-stop-replay.py`.

**Cost.** None but that of M420's hints. A replay had to repeat the commands in their order anyway.

**What failed.** A `pclose` without a hint: threads took each other's places there, and then waited for each other's starts.

**What remains.** A dynamic schedule, which gives the thread that uses MPI other commands in a replay; and a child of that thread's that had been alone, and is skipped while another thread still has a pipe to its own. Such a replay may stop the job, or hang as in [M9](m9-threads-and-files.md).

**Attacked** with `system` in a pool, beside a writing thread, and with one command under both schedules, which held. No program was found that had replayed before and no longer did.
Threads that call `popen` under a lock, for writing, or with two streams open still stop many replays, as with older builds.
