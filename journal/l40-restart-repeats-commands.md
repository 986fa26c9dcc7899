# L40: `restart` repeats commands, and does not undo them

**How it shows.** `system("printf 1 >> steps")` left `11` after a restart, whose code was 0. That breaks P26 and P45.

**Cause.** The undo log sees requests, and not what a command does.

**Fix, in part.** Before a command runs, the undo log notes the size, or the absence, of each file that follows `>>` or `tee -a` in its text (`files/src/service/commands.rs`). A restart cuts those back.
The first 64 KiB of a shell script that the command names are searched too, up to the first `cd`, but not for files that the script also writes anew by `>`.

**Test.** `tests/bugs/process/restart-repeats-command.py`, `restart-repeats-hidden-append.py` and `restart-repeats-scripts-append.py`.

**Cost.** One more synced record for each such file and set. If a command has since rewritten that file, it is cut to its old size all the same. A branch that is not taken counts too.

**Open.** Whatever else a command or a script changes, as when a program opens the file itself (`restart-repeats-programs-append.py`), and names that a script computes or that follow a `cd`. That would take a copy of all that it may change, or a trace of its system calls.
Cutting back every file that a command names would ruin one that it edits in place.
Cutting back what has grown while a command ran would cut the logs of other programs in that folder. A seccomp filter that reports appending opens would make them fail in whatever outlives the launcher.

**Attacked** only by reading. After a `cd` in the command, the file of that name in the rank's folder is noted instead, so a restart also cuts back or removes what others have since added there.
