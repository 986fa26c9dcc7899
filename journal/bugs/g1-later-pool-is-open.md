# G1: a job reached any local pool that its user started later

- **Found by** independent testing of the guards.
- **How it showed.** A rank's child read the later pool's secret, checkpoints and undo log, and wrote in its data folders. Later agents' data folders and later jobs'
  records were as open. The secret of a pool under another `TMPDIR` was open even to file requests and later commands.
- **Cause.** `Policy::own_paths` covered only the `holdfast-pool-*` and `.holdfast-*` that existed as the sandbox was made.
- **Fix.** A user's local pools lie in one parent, `$TMPDIR/holdfast-pool-UID`, which a sandbox covers as a whole (`cli/src/local/folder.rs`). The last pool removes it.
  Records, undo logs and data folders must lie where the user says. So whoever makes one, or that parent, first enters the mount namespace of each running sandbox with the
  same folder of jobs, and covers it there (`sandbox/src/late_covers.rs`). It says so if it cannot.
- **Tests,** in `tests/bugs/security`: `later-jobs-pool-and-records-open.py` and `later-agents-and-records.py`. `pools-parent-is-taken.py` guards what the fix could break.
- **Cost.** For each such folder, a pass over `/proc` and a `fork` for each running sandbox. A local job now makes the folder of jobs, for a link to the parent.
- **Not chosen.** Pools in the folder of jobs would put checkpoints under a home folder's quota. Records there would not outlive the launcher's computer, and an undo log
  needs the job's file system. A parent that every sandbox makes beforehand would be litter, and an agent writes only in its data folder.
- **Left.** [G20](g20-open-before-the-cover.md). An agent makes no link, so a sandbox that is planned before its start and completed after it misses its data folder.
