# Reads and writes that no filter sees, and a program that runs twice

**The problem.** [The filter](seccomp-filter.md) picks opens, and cannot afford `read` or `write`. That and [joining](joining.md) left four ways to wrong bytes with code 0.
`restart-undoes-wrappers-writes.py`, `replay-meets-raw-files.py` and `scripts-program-runs-twice.py` show them: `122` for `12`, `new` for `old`, `xx` for `x`, and a `run1` beside `run0`.

## A wrapper's files

At the handover a wrapper opens its files again on its machine. It did so with the library's mark, so the supervisor never heard of them. Without the mark they are logged and synced as a child's. So is one that it maps for writing.

That alone is not enough. The undo log takes all of a rank's children for one command, which ended as soon as the *program* had collected a child of its own. What the wrapper wrote later would count as the user's.
Now only the process that has started the first child can end that command, unless it is gone.

## Inputs without libc

A restored rank names each descriptor of the kernel's that reads a job's file, and the supervisor adds what a replay so opens. None may have changed since the checkpoint, up to the first look after the replay.
While there is one, a flag in shared memory has the rank ask before each message, print, file call and snapshot, and at its exit. A plain solver never asks.
The supervisor also looks every 100 ms. At first only that guarded what a replay had opened itself, and a wrong line fitted between two looks.
Files that the job may only read had been passed over, though their user may change them. They now count, unless they are installed.

- **A copy in the checkpoint** lacks what is written between the checkpoint and the read, and hides later changes.
- **To pick `read`** would put a round trip of some 12 microseconds on every pipe and socket, in the first run too, since only that has the bytes to record.
- **A lease** is refused while anybody has the file open for writing, as the launcher may.

So the job stops. It also does for a change that the replay would not have read.

## Appends without libc to a temporary file

These passed because tracers keep such logs, and want a replay's lines. No call tells those from results, so the guess is gone, and the rule for other files holds: a replay stops before it changes what has changed since its checkpoint.
To discard a replay's appends would need the first run's count of them, and to cut the file would take other writers' lines. `HOLDFAST_LOCAL_PATHS` declares a tracer's log. A rank that has only been moved repeats nothing, and may append.

*A wrong guess:* that a moved rank is one that is not replaying. Every later process begins as a replay, so the rank itself remembers whether it has ever taken a lost one's place.

## A script's program that runs twice

To refuse every early change was tried before, and hit any program that opens its log. To remove the first run's new files could remove one that another rank's second run is already writing.

Instead the stand-in lists what the first run leaves, in variables of the second, which so needs no new format. The second run's listings lack the first one's new names, so it chooses the same ones.
By `MPI_Init` it must have emptied each again, or the job stops, as for a name from the clock.

Temporary folders had been passed over more widely than the manual said: a counter there that was read and written anew counted twice, and an election by `mkdir` had no winner.
They now follow the job's directory, but for names that have gone again, and exclusive ones that the second run never meets. Those stay behind, as after a killed program.

*Attacked:* a counter that was read by a child or through a link, and then written anew, passed for a file that nobody had looked at. Looks are now noted by inode too, and a child counts as having looked at everything.
