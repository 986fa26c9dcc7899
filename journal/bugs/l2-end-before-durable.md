# L2: at a job's end, every other copy was given up before the output was durable

**How it showed.** `run --archive` exited with 0 and deleted its undo log; after a cut five files were wrong. A detached job's stdout was empty after a cut.

**Cause.** Nothing synced the files at the end, on a local pool not even with `--sync-files always`. `retire` copied the spool without a sync and deleted the original.

**Fix.** In every mode the session syncs all that the job has changed before it proposes the end, and again before it deletes the undo log or says
`finished`. A file that is its stdout is synced too, with its name. If that fails, the code is not 0. `retire` syncs each copy and their folders first.

**Tests.** `tests/bugs/power/end-deletes-before-output-is-durable.py` (also with `LOCAL=1`), `detached-stdout-lost-at-end.py`, and the cut after each job of `random-cuts.py`.

**Cost.** A job ends when its disk has its output, and no longer when the kernel's cache has it.

**Attacked** only by reading the change, which showed no fault.
