# E4: the program overwrote its script's log

- **Found by** independent testing of files and commands.
- **How it showed.** Under `exec > log 2>&1` and `./model | tee energies`, the program's stderr overwrote all 20 lines of `tee`.
- **Cause.** The rank opened the log again, with a position of its own.
- **Fix.** The stand-in has the script's open file. Before each write the rank has it move that position on, and then writes into the gap; seeks and
  reads follow it too. The write stays an ordinary one at an offset, so a replay, an `attach` and the undo log treat it as before. The rank's children get a pipe
  for such a file. Once the script is lost with its launcher, the rank goes on at the file's end.
- **When.** Only if another process of the script has the file open as the program starts, and not all of them are just waiting for it.
- **Test.** `tests/bugs/process/program-overwrites-scripts-log.py`.
- **Cost.** Each such write waits for the launcher.
- **Rejected.** Appending needs no wait. But ranks that each open one file with `>` and print the same would multiply it, and a `rewind` would fail.
- **Still open.** A writer that has left both the script's process group and its tree is not noticed.
