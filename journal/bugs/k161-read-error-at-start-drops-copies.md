# K161: one failed read at an agent's start put its copies out of use

- **Found by** independent testing of the core.
- **How it showed.** A rank's last holder restarted, and its read of `records/1` gave `EIO`. It set the copy aside, and the job waited for good.
- **Cause.** Any error in reading the records, or the history, counted as an absent file.
- **Fix.** Only an absent file does. At any other error the agent exits, and names the file (`agent/src/data_dir.rs`).
- **Test.** `tests/bugs/operations/read-error-at-start-drops-copies.py`.
- **Cost.** A bad sector in one of those files keeps the agent from starting until the operator moves the file away.
