# O141: `SIGUSR1` still ended an automatic restart

- **Found by** independent testing of the fixes.
- **How it showed.** The launcher exited with 75 and no word.
- **Cause.** That is also a successor's request to make way, which is obeyed at once until the session begins.
- **Fix.** Not while signals are held. Only those that are for the ranks are then passed on.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** An automatic restart makes no way until its session has begun.
