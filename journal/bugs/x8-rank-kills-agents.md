# X8: one rank killed the pool's agents in turn

**How it showed.** A rank overwrote or truncated the shared memory. Its agent aborted, the rank started again on the next
machine, and did the same there. Other jobs were left without a majority.

**Cause.** The agent indexes by what ranks can write, and a failed check aborts. Nothing recorded which job was to blame.

**Fix.** The memory is sealed against shrinking, and ranks get the spill file read-only. When a check in `shm` fails, the
agent knows whose memory it was using, and executes itself again (`agent/src/damage.rs`). It rejoins as after a reboot and
refuses that job. Once two machines have done so the job ends, with the reason. One is not enough, since the fault may be the
hardware's or our own, and a replay may then succeed.

**Tests.** `tests/bugs/security/rank-kills-pool.py` and `rank-shrinks-memory.py`.

**Cost.** A test of one field at each use of the arena. Since [X17](x17-damage-restarts-agent.md) no check panics, and the agent starts again only
for the pool's one job.

**Attacked** by reading each panic in `shm`. All are checks of shared memory or limits that only that job can reach, so no other
job is blamed. A bug of our own there would get the wrong advice.
