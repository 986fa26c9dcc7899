# E106: `attach` failed a script that ends in `exec` with a here-document

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** The code was 1, for commands after the program that did not exist.
- **Cause.** Bash makes a short here-document a pipe, and any pipe was taken to have a process behind it.
- **Fix.** One that is only read does not count if the script has no other process.
- **Test.** `tests/bugs/process/attach-fails-here-document.py`.
- **Cost.** The script's processes are also listed if its program reads a pipe.
