# A30: `restart` kept a command's write through a mapping

- **Found by** independent testing of the operator's tools.
- **How it showed.** Month 1 used month 2's input, with code 0.
- **Cause.** Nothing was saved of a file that was opened with `"a+"`.
- **Fix.** It is saved whole, and its appends are proven as before.
- **Test.** `tests/bugs/operations/restart-keeps-commands-overwrite.py`.
- **Cost.** A copy of such a file for each set.
- **Left.** A command that clears `O_APPEND` by `fcntl`.
