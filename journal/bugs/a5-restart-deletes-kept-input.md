# A5: `restart` deleted its copy of a name in use again

- **Found by** independent testing of the operator's tools.
- **How it showed:** day 1 used the third input, and the first two were gone.
- **Cause:** a name in use was taken as proof that its removal had failed.
- **Fix:** a file with another inode and other bytes is copied aside and named, and the kept one gets its name back.
- **Test:** `tests/bugs/operations/restart-deletes-kept-input.py`, which fails without the fix.
- **Cost and limits:** both files are read once more. The later inputs must be delivered again from those copies. A link or folder under that name is not covered.
