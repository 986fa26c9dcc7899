# A27: `restart` still lost inputs with a used inode number

- **Found by** independent testing of the operator's tools.
- **How it showed.** As [A3](a3-restart-loses-delivered-inputs.md), if the job's file was removed while open, or by another program.
- **Cause.** The first fix saw only the job's removals of closed files.
- **Fix.** Times of birth, as described there.
- **Test.** `tests/bugs/operations/restart-loses-delivered-inputs.py`.
- **Cost.** As there.
