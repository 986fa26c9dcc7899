# V302: a child's old write undoes a command's

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** While another child lives, a child writes its rank's temporary file, and then a command of `system()` does. The rank's read stopped the job. If the command had emptied the file, the rank read the child's bytes, with code 0. Both jobs were right before.
- **Cause.** The launcher heard of the child's write only at the read, and took it for the later one.
- **Test.** `tests/bugs/process/childs-old-write-undoes-command.py`.
- **Fix.** The supervisor tells all changes before a command starts. That costs a `stat` for each temporary name that the living children have changed, and any fills. From reading, a later write by another rank still leads to a needless stop.
