# A100: a restart dropped the lines that nobody had seen

- **Found by** independent testing of the operator's tools.
- **How it showed.** The terminal of `run --auto-restart` closed, and the job restarted. `attach` printed 90 of 122 lines, with code 0.
- **Cause.** The restart failed to show the old job's lines, and counted them as printed.
- **Fix.** It copies them into the new job's records, and they are shown first (`cli/src/spool/unshown.rs`).
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** That copy.
- **Left.** If the restart fails or is killed while it returns the files, only `holdfast logs` of the old job has them.
  `failed-restart-drops-unshown-lines.py` shows that, and is expected to fail.
