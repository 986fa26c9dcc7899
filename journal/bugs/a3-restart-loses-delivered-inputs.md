# A3: `restart` lost inputs with a used inode number

- **Found by** independent testing of the operator's tools.
- **How it showed.** A restart read 0 of 8 inputs, with code 0.
- **Cause.** The undo log remembered a removed file's number as new, and so kept no copy of the next file with it.
- **Fix.** The log forgets all about a number when it finds another time of birth with it. For file systems without those times, it also forgets a new file as the job removes it.
  The latter alone missed a file that was removed while open, or by another program.
- **Test.** `tests/bugs/operations/restart-loses-delivered-inputs.py`.
- **Cost.** One more `statx` for each logged change.
