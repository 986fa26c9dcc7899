# J8: an archive may be another user's

- **Found by** an independent review of the guards.
- **How it shows.** `--archive` names another user's folder that all may write. That user can swap the job's sets.
- **Cause,** by reading. `archive/src/store.rs` lacks the agent's `close_to_others` check.
- **Test.** `tests/bugs/guards/archive-in-strangers-folder.py` is expected to fail.

**Open.**
