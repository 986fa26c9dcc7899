# E185: a restored rank lacks its wrapper's pipe

- **Found by** testing of the fix of [E104](e104-command-lacks-wrappers-input.md). Earlier releases have it too.
- **How it shows.** Under `subprocess.run(model, input=...)`, a rank that is restored from a checkpoint finds its stdin empty. The code is 1 for the lost wrapper, but 0 under `HOLDFAST_SCRIPTS=machine`.
- **Cause.** An image took any inherited stdin for the agent's, which a restorer gives anew.
- **Fix.** A rank's stdin is saved as any other descriptor. So a pipe that has ended is saved with its rest, and one that another process may still write bars snapshots.
- **Test.** `tests/bugs/process/restored-rank-lacks-wrappers-pipe.py`.
