# A100: a restart dropped the lines that nobody had seen

- **Found by** independent testing of the operator's tools.
- **How it showed.** The terminal of `run --auto-restart` closed, and the job restarted. `attach` printed 90 of 122 lines, with code 0.
- **Cause.** The restart failed to show the old job's lines, and counted them as printed.
- **Fix.** It copies them into the new job's records, and they are shown first (`cli/src/spool/unshown.rs`).
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** That copy.
- **A restart that fails.** The lines were first held in memory until the new job had records, so a failure in between lost them (`failed-restart-drops-unshown-lines.py`).
  They are now copied to the undo log's folder before that changes its owner, and the old job's records are retired only afterwards.
