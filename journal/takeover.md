# A job outlives its launcher's computer

**Decision.** The launcher's records lie in the job's directory. The pool keeps all output that those records do not cover yet,
in the ranks' logs and checkpoints, and the program, the launcher's epoch and whether it is silent. A marker file and a timer's signal
fence the old launcher. [What users see](../docs/operating.md#another-computer).

## The problem

The spool and the diary were in the launcher's home folder, unsynced, and a lock on it was the only fence. A launcher that was killed in a
rename needed its user to say whether that had happened, and a job without one said `running` for ever.

## Where the records are

A successor needs the job's files, and records that agree with them: how far each rank is served, the replies that a replay will
ask for, the open files, and stdout.

| Option | Why not, or why |
| --- | --- |
| Each reply is a determinant of its rank | In the pool for nothing, but inputs would be copied into two machines' memory, and each request would wait 14 to 22 ms for the last one's determinant. Not built. |
| The diary is replicated on three agents | A round trip to them for each commit. All that ranks read, and days of a detached job's stdout, need a disk anyway, and the files must still be synced before the diary speaks of them. Not built. |
| **In the job's directory** | Chosen. It survives exactly when the files do, without which nothing can go on, and one `syncfs` orders the two. The price: a job that only prints also needs its directory to survive. |

Syncing was at first the default only on network file systems. [It is now everywhere](bugs/l1-launcher-power-cut.md), file by file.

Tried by hand, since it needs root: the job's directory on ext4 on a loop device, shut down without flushing five times in one run of
`tests/programs/snapshots.c`, with the launcher killed and its home folder deleted each time. With `--sync-files always`, stdout and every file
equalled stock MPICH's. With `never`, not even the records were there after the first cut.

## Doing each request once

Requests after the last commit are served again. An append notes the file's size first. A request that makes, removes or renames a name runs
alone between two commits, so whether that name exists tells whether it happened. An open file that is removed gets a link among the records.
Only a command is left in doubt. A unit test kills two launchers in a row at each pair of commits.

A commit used to list every open file and copy every unfinished request. It now has only what changed, and ranks keep what is not served.
Twelve ranks that each write, read, append to and rename small files at each of 60 steps took 2.45 s on a named pool, and 2.44 s before (medians of three, shared host).

## The fence

The epoch stops new bytes, but a launcher that wakes has up to 4 MiB a rank in its sockets, and has not yet heard that it is replaced.

| Option | Why not, or why |
| --- | --- |
| A lock | A stopped process keeps it, and so does a dead NFS client for a minute or two. |
| A lease, or a look at a marker before each batch | Misses a process that is stopped just after the look. |
| A copy of each open file | Complete for writes, but not for renames or stdout, and it costs a copy at each takeover. [Ranks](direct-writes.md) are fenced so. |
| A timer that sends SIGKILL | Would kill a launcher that is only stopped, with no successor. |
| **A look at a marker before each batch, and from a timer's signal during it** | Chosen. A pending signal comes before the thread's next instruction. The successor renames the marker, and waits three periods. |

It does not stop a write that the old kernel has taken already, nor a paused virtual machine whose clock stood still, for the rest of one batch.
Neither the syncing nor the fence has been tried on a real network file system.

## Wrong guesses

- That a rank waits for the launcher if its last request is unacknowledged. The acknowledgement can arrive and the reply not; the simulator's
  check of progress found that in 3 of 10,000 seeds.
- That a missing marker means a successor. The user may have cleaned the directory. And an unlinked one does not mean that there is none,
  since the successor deletes the folder when the job ends. So each launcher also lengthens the marker by a byte.
- That the pool could tell a successor what the job may write. Any machine can forge that.
