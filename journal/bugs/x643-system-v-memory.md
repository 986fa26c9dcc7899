# X643: a job reaches the System V shared memory of its user's other programs

**How it shows.** A rank, its child and a command each attached a segment of mode 0600 that another program of the same user had made, and read it.

**Cause.** The sandbox has no IPC namespace, and Landlock does not cover System V's segments, queues and semaphores.

**Tried: an IPC namespace in each sandbox.** The test passed. But every rank has a sandbox of its own, so four ranks that add up their numbers in a segment with an agreed key each made their own.
They printed 1, 2, 3 and 4 for 10, with code 0.

**Tried: one for the whole job,** by starting the launcher of a local pool in it. Those ranks were right, and others' segments were gone. But a job that reads a segment which another program has filled for it
made an empty one, and printed 0 for 42 with code 0. Nor does that reach the ranks of a named pool, whose sandboxes would, without root, all have to join one user namespace.

Neither was kept, since each gives a legal program a wrong answer. A seccomp filter cannot tell whose a segment is, and nothing says which of others' segments a job is meant to use.
A user who knows that it needs none can start agents and the launcher by `unshare --ipc`; without root, add `--user --map-current-user`. That was tried on a local pool.

**Fix.** The user says: see [`--allow-ipc`](../declared.md#system-v-objects).

**Test.** `tests/bugs/security/system-v-memory-within-reach.py`.
