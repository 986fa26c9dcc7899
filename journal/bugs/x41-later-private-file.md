# X41: a private file that appears later is not hidden from a running rank

**How it showed.** A rank's child read a `~/.netrc` of mode 0600 that was made while the job ran.

**Cause.** A sandbox covers what is private when it is made, and a cover falls off when its file is replaced.

**Fix,** for the top of the home folder, where credentials usually go. A sandbox covers the folder itself, and mounts each entry again that is open at
that moment (`sandbox/src/listing.rs`). File requests, and commands that start later, were mended with [X16](x16-private-file-in-open-folder.md).

**Test.** `tests/bugs/security/later-private-file-readable.py`.

**Cost.** A mount for each entry. A script or a rank's child does not see what is added directly to the home folder after the start of the script or the
rank, and keeps the old file if one there is replaced by another. What ranks read themselves is not affected, nor is anything in subfolders.

**Large home folders.** Over 1,000 entries at the top would take too many mounts. There Landlock now gets a rule for each present entry, and none to read the folder's
own files. A search of over 2,000 entries was made once for a job. The launcher now keeps each folder's `ctime`, and before each script or command lists those again that
have changed (`later-private-file-in-large-home.py`). With 20,000 folders, a command took about 80 ms for 40, on a busy host.

**What is left.** A private file that appears in an open subfolder shows to processes that run already. In a home folder of over 2,000 entries it shows to later ranks too; and
to later commands if that is on a network file system, or if only the file's mode has changed. One at the top shows if `--allow-write` names an entry that is yet to be made, or if a
large home folder lies in a temporary one. `tests/bugs/security/later-private-file-in-folder.py` is expected to fail.

**Tried: a rule that needs no search.** On an idmapped mount that maps no owner, the kernel judges each open by the bits for others, even for root. In trials outside the
product, on Linux 7.3, with files that were made after the mount:

| Mount | Who can make it | New file of mode 0600 | New input, looked for before | Replaced input |
| --- | --- | --- | --- | --- |
| The folder itself | Only root; a user gets `EPERM` | Refused | Read | New bytes |
| An overlay of it | Any user | Refused | **Missing** | **Old bytes** |

On both, an input of mode 0640 was refused too, and each file's owner became `nobody`, which `tar` then wrote in its archive. So the first changes results, and the second
also gives stale inputs with no error. Neither was taken.

**Tried, and taken out.** Landlock got a rule for each open file of the home folder, and none for its folders. [A supervisor](x110-children-in-home.md) saw every `open` of every rank, judged later
files by their modes, and handed the descriptors over. Both scripts then passed, but legal programs broke in every job:

- A program that had been built in `~/tools` meanwhile could not be run. `execve` takes the right to read, no supervisor can carry it out for a process, and Landlock takes no later rule.
- Under a timer of 1 ms without `SA_RESTART`, 53 of 5,000 opens of `/etc/passwd` failed ([L112](l112-command-calls-interrupted.md)).

A supervisor that only checks, and lets the kernel open, is beaten by a thread that changes the path, and a watcher that covers new files by a loop that polls. What is left is a FUSE
file system or a second user, and a user without privileges can count on neither.

**What a fix must do.** A running child calls `cat ~/Downloads/f` on a file that has just been made. With mode 0644 that is a new input and must work; with 0600 it must fail. Only the bits for others differ, and no check of the kernel's
that a user can set up reads those: permissions use the owner's bits, also in a user namespace and through an overlay, while Landlock's rules and mounts are fixed before the file exists. So a process must judge each `open`.
One that opens all files itself needs no Landlock rule, which would mend `execve`, but each `open` of every job could then fail with `EINTR`, as above. That variant was not built.

**Attacked** by reading, and with closed projects and environments at the top of the home folder, which still work.
