# A5: `restart` deleted its copy of a name in use again

- **Found by** independent testing of the operator's tools.
- **How it showed.** Day 1 used the third input, and the first two were gone.
- **Cause.** A name in use was taken as proof that its removal had failed.
- **Fix.** A kept file goes only if the name has that very file, or one with its bytes and time. Anything else [makes way](a4-restart-skips-rename-of-folder.md).
  If that has other bytes, the job would miss a delivery, so the restart names it and needs `--force`.
- **Test.** `tests/bugs/operations/restart-deletes-kept-input.py`.
- **Cost.** Both files are read once more. After `--force` the later inputs must be delivered again, from the folder of copies.
