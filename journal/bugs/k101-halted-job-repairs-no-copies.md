# K101: the rank that had halted a job was never repaired

- **Found by** independent testing of the core.
- **How it showed.** A job had halted at a replay that differed. Three losses, 20 s apart and beside spares, took that rank's copies.
- **Cause.** Repair was part of saving, which such a rank must not do. It still had a machine, so the holders did not see to it either.
- **Fix.** Its machine has the saved checkpoint copied during the halt (`local_rank/failure.rs`).
- **Test.** `tests/bugs/operations/halted-job-repairs-no-copies.py`.
- **Cost.** None.
