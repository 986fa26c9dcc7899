# E120: a command's stdout and stderr lost their order in one log

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** Under `./model > log 2>&1`, all of a command's stderr came after its stdout.
- **Cause.** Each had a pipe of its own.
- **Fix.** They share one if the rank's two descriptors lead to one place.
- **Test.** `tests/bugs/process/commands-streams-lose-their-order.py`.
- **Cost.** Four `fstat` calls for each command.
