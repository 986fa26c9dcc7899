# A43: any child has a large output copied into the undo log

- **Found by** independent testing of the fixes.
- **How it showed.** With `--archive`, `popen("true")` copied 512 MiB of an open output that its rank writes by position. That recurs for each set.
- **Cause.** The fix of [A8](a8-restart-keeps-childs-overwrite.md) saves all that a child could overwrite, since its writes are not seen.
- **Open.** Leaving out descriptors with `O_CLOEXEC` would bring A8 back for a `dup2` after `fork`, as Python makes it. Saving only the first few MiB would for a long write.
- **Test.** `tests/bugs/operations/child-copies-whole-output-to-undo-log.py`, which is expected to fail.
