# A3: `restart` lost inputs with a used inode number

- **Found by** independent testing of the operator's tools.
- **How it showed:** a restart read 0 of 8 inputs, with code 0.
- **Cause:** the undo log remembered a removed file's number as new, and so kept no copy of the next file with it.
- **Fix:** the log forgets a new file as the job removes its last name.
- **Test:** `tests/bugs/operations/restart-loses-delivered-inputs.py`, which fails without the fix.
- **Cost and limits:** a few more records if that removal fails. A file that is removed while open for writing, or by another program, is still remembered.
