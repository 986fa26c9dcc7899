# E185: a restored rank lacks its wrapper's pipe (open)

- **Found by** testing of the fix of [E104](e104-command-lacks-wrappers-input.md). Earlier releases have it too.
- **How it shows.** Under `subprocess.run(model, input=...)`, a rank that is restored from a checkpoint finds its stdin empty. The code is 1 for the lost wrapper, but 0 under `HOLDFAST_SCRIPTS=machine`.
- **Cause** (from reading the code). An image takes an inherited stdin for the agent's.
- **Test.** `tests/bugs/process/restored-rank-lacks-wrappers-pipe.py`, expected to fail. No fix was tried.
