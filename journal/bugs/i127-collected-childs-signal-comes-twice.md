# I127: a replay handled a child's signal twice

- **Found by** `replay-misses-handled-signal.py`, which failed now and then on a loaded host.
- **How it showed.** The handler ran twice, and the code was 0.
- **Cause.** A wait that wakes late collects the child before the kernel delivers its signal. A rank without children took that for a stranger's and recorded it, and the child's second run sent it too.
- **Fix.** A rank counts as having children until such a wait has returned.
- **Test.** `tests/bugs/process/collected-childs-signal-comes-twice.py`. It only makes the race likely: one run of two failed without the fix.
- **Cost.** One more system call for each wait.
