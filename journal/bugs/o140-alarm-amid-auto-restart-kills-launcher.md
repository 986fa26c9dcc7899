# O140: `SIGALRM` ended an automatic restart

- **Found by** independent testing of the fixes.
- **How it showed.** The launcher died, and no job was left.
- **Cause.** The fix of O100 had left that signal out.
- **Fix.** It is held like the others.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** None.
