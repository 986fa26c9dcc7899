# E21: an unprotected script's variable stopped a replay

- **Found by** independent testing of the fix of [E3](e3-command-lacks-ranks-variables.md), which had caused it.
- **How it showed.** Under `HOLDFAST_SCRIPTS=machine` a script exported the time. A replay from the start was stopped at its first `system()`.
- **Cause.** The request now has that variable, and the script had run again.
- **Fix.** Under that setting the variables that a command is sent are recorded.
- **Test.** `tests/bugs/process/wrappers-variable-stops-replay.py`.
