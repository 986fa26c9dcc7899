# L57: a job of one rank was never saved

**How it showed.** A job of one rank sent to itself and reduced at each of 120 steps, under `--checkpoint-every 500ms`, and had no checkpoint. It then replayed from its start after a loss, and had no set to restart from.

**Cause.** Snapshots are taken where the runtime sends, waits or polls. A message to oneself and a collective of one rank never got there.

**Fix.** Both are safe points (`mpi/src/matching.rs`, `mpi/src/collective/mod.rs`).

**Test.** `tests/bugs/process/lone-rank-never-saved.py`, which also loses the rank once it is saved.

**Cost.** Each such call looks at the rank's mail, as a send does.

**Attacked** with threads that reduce, duplicate and send on `MPI_COMM_SELF` under a mutex, through snapshots and five kills. It held.
