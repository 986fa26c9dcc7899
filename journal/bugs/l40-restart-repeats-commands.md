# L40: `restart` repeated commands, and did not undo them

**How it showed.** `system("printf 1 >> steps")` left `11` after a restart, whose code was 0. That breaks P26 and P45.

**Cause.** The undo log saw requests, and not what a command does.

**Fix.** A command of a job with an archive runs under a seccomp filter, which holds up each call that opens a file for writing, or makes, moves or removes a name (`files/src/service/system_calls.rs`).
The launcher logs how that was, as for a rank (`undo/commands.rs`). Writes are not seen, so a file is saved whole, unless it is opened to append. A note made when the command ends
spares a file that it has not written after all, and one that others have appended to since ([L85](l85-restart-cuts-others-appends.md)).
Such calls fail once nobody listens. So the listener is a process of its own, which lasts as long as anything that the command has started (`supervisor.rs`).

A command that runs when a set is taken runs again from its start. If it has only appended, to files of its own, the new log inherits that. Anything else ranks and other commands may have built on,
so the set waits until no such command runs (`launcher/src/archivist.rs`). What an earlier one has left in the background does not run again, so its changes stay.

On a pool, the supervisor holds up such calls while it has no launcher. The next one connects to it and logs them, and `cancel` or `restart` ends the command where it stands (`restart-after-orphaned-command.py` in `tests/bugs/power`).
Before that, `restart` asked for `--force` in 3 of 28 ordinary jobs under random faults. Where [appends must stay](l85-restart-cuts-others-appends.md) and a command makes them again, the job names the file and ends with 1 (`undo/doubled.rs`, `restart-doubles-appends-unnoticed.py`).

Where the log knows that it lacks some, `restart` stops before it changes anything, until `--force`: the command has changed a file without a launcher, on a local pool or in the background, or could not be supervised (before Linux 5.9, or under another supervisor).
The same holds for a set that has waited 30 s, and for all the commands that first held it up, without a pause between later ones. Such a job would else never be archived.

A 32-bit x86 program's changes are not decoded, but count as missing from the log. A supervised command or script gets `ENOSYS` for an `io_uring`, as in most containers.

**Tests.** In `tests/bugs/process`: `restart-misses-32-bit-calls.py`, `restart-undoes-commands.py`, `restart-amid-command.py`, `restart-keeps-background-work.py`, `daemon-outlives-archived-job.py`, `command-precedes-first-set.sh` and `restart-repeats-*.py`.

**Cost.** Only with `--archive`: a `fork` for each command, and two syncs or more for each name or file that it changes (a script that made 1,300 files took 4.5 s for 0.9). Once for each set, a copy of each old file that it opens for writing, even if it only reads.
Its calls wait while the launcher is stopped. One of them [may fail with `EINTR`](l112-command-calls-interrupted.md). A command cannot install a seccomp listener of its own.
A restart needs the folders in which commands have made files, as it does for ranks. The log's format changed.
A long command that has changed a file holds up all sets, with a warning. A command stands still at its next such call until `attach`. Where Yama keeps that launcher from reading its memory, a restart needs `--force` all the same.

**Open.** Two programs' appends to one file ([L85](l85-restart-cuts-others-appends.md); `restart-cuts-appends-amid-command.py` is expected to fail). A file does not tell who wrote which bytes,
and a seccomp filter cannot pick writes by their file, so every `write` of every command would have to wait for the launcher. On ARM the calls of 32-bit programs are not seen either.

Nor do the kernel's notifications tell. In an experiment, `inotify` gave the same three events for a command's two writes as for one of its own and one through another program's open descriptor.
Without privileges, `fanotify` named neither process. Neither sees another computer's writes.

**Attacked** with 37 jobs of 210 short commands each, whose launchers were killed, ended, replaced or cancelled up to five times, on both kinds of pool. None that ended with 0 had a wrong file.
That found [L510](l510-local-restart-ignores-signals.md), and reading found [X511](x511-stranger-poses-as-supervisor.md). Copies in `.removed-*` came only after `SIGKILL` of the launcher, of a file that a command had open: nobody has seen who wrote it last.

**Tried before.** Searching a command's text and scripts for `>>` missed most writers, and caused L85. Comparing files around a command cannot tell its changes from those of other programs.

**Attacked** with 150 random series of `mv`, `ln`, `rm` and others, 25 at a time, with `make -j`, without root, and with links that lead out of the sandbox or are swapped in before the restart. Nothing outside was changed.
That found [L110](l110-restart-undoes-users-edits.md), [L111](l111-restart-removes-later-file.md), [L112](l112-command-calls-interrupted.md) and [L113](l113-restart-and-others-files.md).

**Attacked.** A job with one long command is not archived, and is told so. One whose ranks' commands overlap for 30 s is archived and told, but `restart` needs `--force`
even if they only rewrite their own output. Such a job needed none before. That stays, since a command's calls do not tell whether it may run twice.

**Since then,** what was open here has come under [one rule](../current-or-refused.md).
