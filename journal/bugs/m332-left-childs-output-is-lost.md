# M332: a child's late output missed a renamed file

**How it showed.** A rank gave its log to a child, renamed the log, and ended. What the child wrote later was lost, or went to a new file of the old name, with code 0.

**Cause.** Since the fix of [M12](m12-children.md) the rank's exit opens the file on its machine, by the name that it had when the child started.

**Fix.** That name follows the rank's renames. If the machine has no such file, the exit waits as it used to, while a child has the rank's stdout or stderr (`intercept/src/files/children/exit.rs`).

**Test.** `tests/bugs/process/left-childs-output-is-lost.py`.

**Attacked** with a command that renames or replaces the file, while the child has neither stream. That lost the rest: [M334](m334-childs-file-is-renamed.md).
