# L9: two restarts both ran

**How it showed.** The second returned the files under the first, and both appended to them and ended with 0.

**Cause.** `restart` dropped the undo folder's lock before its launcher took it again, and had looked at the pool before it had the lock.

**Fix.** It takes the lock first and hands it to the launcher. It also refuses while the old job's records have a launcher, and holds those until
the folder has its new owner, so that no `attach` comes between.

**Test.** `tests/bugs/power/two-restarts-both-run.py`. **Cost.** None. `--force` still overrides both locks.

**Attacked** only by reading the change, which showed no fault.
