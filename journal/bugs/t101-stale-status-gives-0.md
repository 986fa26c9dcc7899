# T101: `status` and `jobs` exit with 0 without a majority

- **Found by** independent testing of the core.
- **How it shows.** `status` says that it may be stale, but its code is 0, against P120.
- **Cause.** Code 1 is given only by an agent that has not caught up since its start, which is all that `docs/coordinators.md` describes.
- **Open.** Scripts that watch `majority` in `status --json`, as our tests do, rely on code 0, so a fix needs an upgrade step.
- **Test.** `tests/bugs/operations/stale-status-gives-0.py` is expected to fail.
