# X42: the stack's canary follows from the time of the launch

**How it shows.** The canary was computed from `launched` in `holdfast jobs --json`.

**Cause.** Both must be the same on a replay, and are hashes of that time (`intercept/src/startup.rs`).

**Open.** No fix has been tried. A random seed in the job's description would do.

**Test.** `tests/bugs/security/canary-follows-launch-time.py` is expected to fail.
