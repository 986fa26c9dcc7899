# L40: `restart` repeats commands, and does not undo them

**How it shows.** `system("printf 1 >> steps")` left `11` after a restart, whose code was 0. That breaks P26 and P45.

**Cause.** The undo log sees requests, and not what a command does.

**Fix, in part.** The launcher watches each file that follows `>>` or `tee -a` in a command's text (`files/src/service/commands.rs`). When the command ends, the undo log notes those that have grown.
A restart cuts them back, unless they have grown since ([L85](l85-restart-cuts-others-appends.md)).
The first 64 KiB of a shell script that the command names are searched too, up to the first `cd`, but not for files that the script also writes anew by `>`.

**Test.** `tests/bugs/process/restart-repeats-command.py`, `restart-repeats-hidden-append.py` and `restart-repeats-scripts-append.py`.

**Cost.** One more synced record for each such file and command.

**Open.** Whatever else a command or a script changes, as when a program opens the file itself (`restart-repeats-programs-append.py`), and names that a script computes or that follow a `cd`.
Also what is appended in the background, by a command that has not ended when the launcher is lost, or before another program's append. That would take a copy of all that it may change, or a trace of its system calls.
Cutting back every file that a command names would ruin one that it edits in place.
Cutting back what has grown while a command ran would cut the logs of other programs in that folder. A seccomp filter that reports appending opens would make them fail in whatever outlives the launcher.

**Attacked** with appends in branches, strings and comments, and with other programs' logs, which found [L85](l85-restart-cuts-others-appends.md).
