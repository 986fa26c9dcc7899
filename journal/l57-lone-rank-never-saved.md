# L57: a job of one rank may never be saved

**How it shows.** A job of one rank sent to itself and reduced at each of 120 steps, under `--checkpoint-every 500ms`, and had no checkpoint. It then replays from its start after a loss, and has no set to restart from. Nothing says so.

**Cause.** Snapshots are taken where the runtime sends, waits or polls. A message to oneself (`mpi/src/matching.rs`) and a collective of one rank never get there. Only a file call that waits for the launcher does.

**Still open.** A safe point in those two places should do. It has not been tried.

**Test.** `tests/bugs/process/lone-rank-never-saved.py` is expected to fail.
