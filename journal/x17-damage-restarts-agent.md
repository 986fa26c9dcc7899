# X17: a rank that damages its shared memory still disturbs other jobs

**Open.** Since [X8](x8-rank-kills-agents.md) the pool keeps its machines, but each agent that meets the damage starts again,
so other jobs' ranks there replay. Damage that passes the checks in `shm`, such as a cycle of blocks or a huge length, can
still hang or abort an agent without the job being blamed.

**What was considered.** Catching the panic needs unwinding, which the one profile of the agent and the ranks' library rules
out, and would leave the protocol's state half changed. The real cure is that every read of shared memory returns an error,
all the way up through the protocol; or an agent process for each job.

**Test.** `tests/bugs/security/rank-restarts-neighbours.py`, expected to fail.
