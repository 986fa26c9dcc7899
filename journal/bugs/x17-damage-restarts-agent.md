# X17: a rank that damaged its shared memory disturbed other jobs

**How it showed.** Since [X8](x8-rank-kills-agents.md) an agent that met the damage started again, so other jobs' ranks there replayed. A cycle of
blocks or a huge length could hang or abort it, and one flag in that memory had the whole machine start over.

**Cause.** A failed check was a panic, which cannot be caught, and many values had no check.

**Fix.** In the agent, nothing in `shm` panics. A failed check marks the arena as corrupt, in private memory, and harmless values follow
(`shm/src/damage.rs`). Indices, offsets and notes are checked, a log's end never goes back, a long stretch must fit in the pages that the arena
has, and only blocks in memory are written. The agent keeps its own checksums of the spill file, makes them from a copy, and checks a rank's word
that the disk has failed. The protocol stops working for a corrupt job, and drops what it has not yet sent (`protocol/src/machine/corruption.rs`).
The job then ends. Only if it is the pool's one job does the agent start again, so that a fault of the hardware gets a second try.

**Tests.** `tests/bugs/security/rank-restarts-neighbours.py`, and `rank-scribbles.py`, which changes words at random and takes a range of seeds.

**Cost.** In a pool with other jobs, the first damage ends the job, whoever caused it. Logs are copied once more on their way to the disk, at about
0.1 ms a MiB, and the agent has 8 bytes for each block there.

**Attacked** with 72 seeds, and by reading what the protocol does with each value from that memory. A note that is well formed and false was
only reasoned about. That no such note can make the protocol panic is not proved.
Its eight seeds then held in five more runs on a busy host, and a second reading of the changes to `shm` found nothing.
