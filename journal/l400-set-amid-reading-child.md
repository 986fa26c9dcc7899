# L400: `restart` stops on a set that was taken amid a child that only reads

**How it shows.** In the [promise check](promise-check.md), under seed 393931: a Python rank appended to a table, and had `subprocess` count its lines. After `restart` the job stopped with code 1,
since the child "reads a file that has changed since". The file had as many lines as the child had first counted. `--force` does not help, so the set is useless. That breaks P45 and P7.

**Cause,** by reading. The set has the record of the child's start and no transcript, so the child runs again under [the guard](m12-children.md). That takes a file for changed if its `ctime` is later than
the first start (`intercept/src/files/children/guard.rs`). The restart has just put the file back, which sets that time.

**Open.** No fix has been tried.

**Test.** `tests/bugs/process/restart-amid-reading-child.py`. Its control, in which the child reads a file that never changes, passes.
