# T101: `status` and `jobs` exit with 0 without a majority

- **Found by** independent testing of the core.
- **How it shows.** `status` says that it may be stale, but its code is 0, against P120.
- **Cause.** Code 1 was given only by an agent that had not caught up since its start.
- **Fix.** Both commands print what they know, and then fail unless a majority vouches for it (`Sight::ensure_current`). Scripts that watch `majority` in
  `status --json` must accept code 1, as the changelog says. Our test harnesses were such scripts.
- **Test.** `tests/bugs/operations/stale-status-gives-0.py`.
