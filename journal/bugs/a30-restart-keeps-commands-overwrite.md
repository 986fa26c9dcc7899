# A30: `restart` kept a command's write through a mapping

- **Found by** independent testing of the operator's tools.
- **How it showed.** Month 1 used month 2's input, with code 0.
- **Cause.** Nothing was saved of a file that was opened with `"a+"`.
- **Fix.** It is saved whole, and its appends are proven as before.
- **Test.** `tests/bugs/operations/restart-keeps-commands-overwrite.py`.
- **Cost.** A copy of such a file for each set.
- **Second fix.** A command could also clear `O_APPEND` by `fcntl`. Its preloaded library now first opens the file again with `O_WRONLY | O_PATH`, which the supervisor logs as an open for update
  (`restart-keeps-overwrite-after-fcntl.sh`). Closing any other kind of descriptor would drop the command's locks.
- **Not chosen.** A filter cannot tell a file from a pipe, so to pick `F_SETFL` there would hold up each change of `O_NONBLOCK`, and let a signal fail it. To save each file that is opened to append would copy every log for each set.
- **Left.** A static command, one that has lost its environment, or a child that clears the flag.
