# X40: a job in the home folder could make a login file

**How it showed.** `system("echo true > .bash_login")` succeeded. So did `mkdir`, `mkfifo`, `ln` and `mv` to such a name, from a script or a rank's child too.

**Cause.** Mounts cover only names that exist, and Landlock cannot except a name from a writable folder.

**Fix.** Landlock withholds the right to make any name in a writable home folder, and in the writable folders round it. Their present subfolders keep it
(`sandbox/src/ruleset.rs`). Scripts and commands of such a job run under the supervisor, and the launcher makes their names itself, with the checks of a
file request (`files/src/service/making.rs`). Whatever it does not make is left to the kernel, which refuses it: so no race and no failure of the supervisor
opens the folder. The launcher says at the start what is refused.

**Test.** `tests/bugs/security/home-job-makes-login-file.py` tries twelve ways from each kind of process, and ordinary work as well.

**Cost,** only for a job that may write in a home folder itself. Each call of a script or command that changes a file waits for the launcher. Outside the
subfolders that were there at its start, a process gets `EACCES` for a new name if it has outlived its launcher, and for a socket.
A tool that writes a hidden draft at the top of the home folder, as `rsync` does, is refused that. Without Landlock there is only the warning.

**Rejected.** Placeholders to mount over would litter the home folder and cover only known names. Removing new hidden files afterwards cannot tell the job's
from the user's, and comes too late for a login in between.

A hidden file that the user makes or replaces while a process of the job runs is [X111](x111-later-hidden-file-in-home.md).

**Attacked** as root and without privileges: links, renames and exchanges of hidden and covered files, devices, paths through `/proc`, and races on the caller's memory and on links.
None got through, and a setuid mode gives no more than `chmod` does. Jobs elsewhere are as before with `HOME` unset, empty, missing, `/` or `/tmp`.
That found [X112](x112-temporary-folder-as-home.md) and [X113](x113-call-of-a-killed-command.md). Ranks and their children got a supervisor with [X110](x110-children-in-home.md).
