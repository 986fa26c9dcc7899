# E44: a command inherited no descriptor above 2

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** `./model <(seq 3)` could not hand its argument to a tool by `system()`.
- **Cause.** The request for a command described only its rank's stdin.
- **Fix.** A command, also one of `popen`, gets [its rank's descriptors](../real-descriptors.md). For a script's pipe, the rank gives back what it has read ahead ([E100](e100-script-reads-programs-input-again.md)), and the stand-in sends the launcher the pipe itself.
- **Tests.** In `tests/bugs/process`: `command-shares-ranks-descriptors.py`, `command-lacks-ranks-descriptors.py`, `command-lacks-ranks-files.sh` and `command-loses-pipe-with-script.py`.
- **Cost.** If the launcher is replaced amid a command that has an unended pipe, the job's code is 1, even if the command did not use it.
- **A call that fails.** Above 2 it lacks a folder, which would lead round its sandbox; what is on its rank's machine; and a file whose position living children share there. Its use of one fails with `EBADF`.
