# X643: a job reaches the System V shared memory of its user's other programs

**How it shows.** A rank, its child and a command each attached a segment of mode 0600 that another program of the same user had made, and read it.

**Cause.** The sandbox has no IPC namespace, and Landlock does not cover System V's segments, queues and semaphores.

**Open.** Each rank and command has a sandbox of its own. With an IPC namespace in each, or with those calls refused, ranks of one machine could no longer share a segment, which works today.
A seccomp filter cannot tell whose a segment is. A fix needs one namespace for each job and machine, and so, without root, one user namespace that all its sandboxes join.

**Test.** `tests/bugs/security/system-v-memory-within-reach.py`, expected to fail.
