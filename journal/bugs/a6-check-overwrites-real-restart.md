# A6: `check` overwrote the real restart file

- **Found by** independent testing of real codes.
- **How it showed.** The original had the trial's step 200 instead of 900000.
- **Cause.** A copied link with a whole path still led into the original, which lay in a folder that jobs may write.
- **Fix.** The sandbox of each run has the original read-only. Links, grants and working directories that lead into it are turned to the same place in the copy.
  Turning the links alone missed a whole path that the program names itself.
- **Test.** `tests/bugs/operations/check-overwrites-real-restart.py`.
- **Cost.** One more walk of the copy. A program that writes to the original by its whole path is refused there.
- **Left.** A directory that is the temporary folder itself stays writable.
