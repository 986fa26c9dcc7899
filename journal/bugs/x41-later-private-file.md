# X41: a private file that appears later is not hidden from a running rank

**How it showed.** A rank's child read a `~/.netrc` of mode 0600 that was made while the job ran.

**Cause.** A sandbox covers what is private when it is made, and a cover falls off when its file is replaced.

**Fix,** for the top of the home folder, where credentials usually go. A sandbox covers the folder itself, and mounts each entry again that is open at
that moment (`sandbox/src/listing.rs`). File requests, and commands that start later, were mended with [X16](x16-private-file-in-open-folder.md).

**Test.** `tests/bugs/security/later-private-file-readable.py`.

**Cost.** A mount for each entry. A script or a rank's child does not see what is added directly to the home folder after the start of the script or the
rank, and keeps the old file if one there is replaced by another. What ranks read themselves is not affected, nor is anything in subfolders.

**What is left.** A private file that appears in an open subfolder shows to processes that run already, and in a home folder of over 2,000 entries to later
commands too. So does one at the top, if that has over 1,000 entries or `--allow-write` names one that is yet to be made. To list every folder so would
hide new inputs. The kernel could judge by mode only on an idmapped mount, which takes root.
`tests/bugs/security/later-private-file-in-folder.py` is expected to fail.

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
