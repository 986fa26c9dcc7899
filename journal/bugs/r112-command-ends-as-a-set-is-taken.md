# R112: `restart` doubled the appends of a command that had just ended

**How it showed.** After a restart, a file to which `system("echo 1 >> file")` appends had that line twice, and the code was 0.

**Cause.** A new undo log inherits the appends of the commands that would run again ([L40](l40-restart-repeats-commands.md)). It dropped a command when its processes had ended, a moment before the rank's reply was made.
A set that was taken in between had the request without the reply, and a log without the appends.

**Fix.** The end of a command counts only with its reply (`files/src/service/errands.rs`).

**Test.** `tests/bugs/process/restart-after-commands-end.py`. On a slow computer it may miss that moment, and then passes.

**Cost.** None.

**Attacked** by reading, for a set between the reply and the end that was held back. There can be none, since `finish_errand` logs that end and replies in one turn. Filters are not held back.
