# X42: the stack's canary followed from the time of the launch

**How it showed.** The canary was computed from `launched` in `holdfast jobs --json`. So could be the random bytes that Python draws before it joins.

**Cause.** Both must be the same on a replay, and were hashes of that time.

**Fix.** The launcher draws a key of 128 bits, which travels in the job's environment as `HOLDFAST_RANDOM_KEY` and so stays out of the cluster log.
The canary is a hash of it, and the early bytes are ChaCha20's under it.

**Test.** `tests/bugs/security/canary-follows-launch-time.py`.

**Cost.** One more variable. A wrapper that empties the environment leaves only the time of the launch again.

**Attacked** by reading only. A job that a job launches gets a key of its own, and a restart keeps the old one.
