# L40: `restart` repeated commands, and did not undo them

**How it showed.** `system("printf 1 >> steps")` left `11` after a restart, whose code was 0. That breaks P26 and P45.

**Cause.** The undo log saw requests, and not what a command does.

**Fix.** A command of a job with an archive runs under a seccomp filter, which holds up each call that opens a file for writing, or makes, moves or removes a name (`files/src/service/system_calls.rs`).
The launcher logs how that was, as for a rank (`undo/commands.rs`). Writes are not seen, so a file is saved whole, unless it is opened to append. A note made when the command ends
spares a file that it has not written after all, and one that others have appended to since ([L85](l85-restart-cuts-others-appends.md)).
Such calls fail once nobody listens. So the listener is a process of its own, which lasts as long as anything that the command has started (`supervisor.rs`).

A command that runs when a set is taken runs again from its start, so the new log inherits its appends. What an earlier one has left in the background does not, so its changes stay. Where the log knows that it lacks some, `restart` stops before it changes anything, until `--force`:
the command shares that file, began before the first set, appended without a launcher, or could not be supervised (before Linux 5.9, or under another supervisor).

**Tests.** In `tests/bugs/process`: `restart-undoes-commands.py`, `restart-amid-command.py`, `restart-keeps-background-work.py`, `daemon-outlives-archived-job.py` and the four `restart-repeats-*.py`.

**Cost.** Only with `--archive`: a `fork` for each command, and two syncs or more for each name or file that it changes (a script that made 1,300 files took 4.5 s for 0.9). Once for each set, a copy of each old file that it opens for writing, even if it only reads.
Its calls wait while the launcher is stopped. One of them [may fail with `EINTR`](l112-command-calls-interrupted.md). A command cannot install a seccomp listener of its own.
A restart needs the folders in which commands have made files, as it does for ranks. The log's format changed.

**Open.** What a command did before the set at which it was running, other than appending (`restart-repeats-early-change.py`): ranks and other commands may have built on that, and
putting sets off until no command runs would never archive a job whose ranks always run one. Also what it moves or rewrites after its launcher's end, and the calls of 32-bit programs and of `io_uring`.

**Tried before.** Searching a command's text and scripts for `>>` missed most writers, and caused L85. Comparing files around a command cannot tell its changes from those of other programs.

**Attacked** with 150 random series of `mv`, `ln`, `rm` and others, 25 at a time, with `make -j`, without root, and with links that lead out of the sandbox or are swapped in before the restart. Nothing outside was changed.
That found [L110](l110-restart-undoes-users-edits.md), [L111](l111-restart-removes-later-file.md), [L112](l112-command-calls-interrupted.md) and [L113](l113-restart-and-others-files.md).
