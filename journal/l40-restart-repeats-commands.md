# L40: `restart` repeats commands, and does not undo them

**How it shows.** `system("printf 1 >> steps")` left `11` after a restart, whose code was 0. That breaks P26 and P45.

**Cause.** The undo log sees requests, and not what a command does.

**Open.** No fix has been tried. It would take a copy of all that a command may change, or a trace of its system calls.

**Test.** `tests/bugs/process/restart-repeats-command.py` is expected to fail.
