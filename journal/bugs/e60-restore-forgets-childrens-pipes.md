# E60: after a `Pool`, a later child did not replay

- **Found by** trying ordinary Python programs on the fix of [E41](e41-childs-read-leaves-position.md). The last release has it too.
- **How it showed.** A rank ran a `Pool` and then a `subprocess`, and was killed. The job stopped: "on replay, it treats a child process otherwise".
- **Cause.** The rank knew its children's pipes by inode, and a restore makes new ones. So it took the writing ends that the `Pool` had left for streams of its own, which the transcript lacked.
- **Fix.** A snapshot notes those pipes' descriptors, and a restored rank looks their inodes up again.
- **Test.** `tests/bugs/process/restore-forgets-childrens-pipes.py`.
- **Cost.** A rank that has had such pipes lists its descriptors at each snapshot.
