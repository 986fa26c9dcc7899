# Commands and options that were held back

**Decision.** Format 8 ships fixes and speed work, and no new feature. One commit takes these out, and reverting it brings them back:

| Gone | Its note |
| --- | --- |
| The queue, with `--after`, `--time`, `--oversubscribe`, `--wait-for-slots` and `--array`; the command `stop` | [queue.md](queue.md) |
| `--requeue` | [requeue.md](requeue.md) |
| `autoscale`, and its part in the AWS and Kubernetes templates | [fleet-size.md](fleet-size.md) |
| `where` | [debugging.md](debugging.md) |
| `--holders`, and `plan --pool` | [bursts.md](bursts.md) |

**Why.** No fix needs them, and independent testing of the queue found three wrong answers with code 0 (Z4). Mend those before it returns:

- The entry that ends one job starts the next, while the old job's commands may still write.
- The old launcher's lease outlasts its job, so its last writes land in the next job's files.
- `--after` looks only at the old number's ending, and so starts amid an automatic restart.

**What stays, and why.**

| Kept | Needed by |
| --- | --- |
| `--on-sigterm`, and the log entry that asks for a last generation | A scheduler's SIGTERM to `mpiexec` must end the job (U4), without losing its work |
| `--power-off` | Fencing an old launcher on a network file system |
| `agent --grace-period`, `--lasting` and `--leave-if-slow` | The fixes for short notices, for coordinators on machines that get taken away, and for slow disks and links |
| `--exact-clocks`, `--checkpoint-in-memory`, and `plan`'s options for the latter | The speed work on syncing jobs and on large ranks |
| The stored fields of the queue and of further holders, at their defaults | Removing them saves nothing, and their return would cost a format |
| Placement's rules for a third holder, which only the simulator reaches | They are about 35 lines amid the rules for two |
