# M130: under `--protect global`, late ranks waited a minute for a checkpoint that could not come

**How it showed.** One rank of a Python job had a socket or a child as it joined. The job stood still for 60 s. It came with the second fix of [R41](r41-calls-that-bypass-the-launcher.md).

**Cause.** The other ranks waited for a generation, which needs every rank.

**Fix.** The roll call tells all machines that some rank has failed to take a snapshot, which ends those waits (`protocol/src/tenant/save.rs`).

**Test.** `tests/bugs/process/unsaved-rank-holds-up-others.py`.

**Cost.** A flag in each call and tally.
