# L17: a process wrote after the end of a job whose files nobody had fenced

**How it showed.** As [R5](r5-old-writer-after-the-end.md), but the job had no launcher and was cancelled from a computer without the user's records of it. A job that ends by itself has nobody to fence either.

Likewise, a launcher that stood still with requests in hand carried those out when it woke, unless [`cancel` had fenced it](l19-stopped-launcher-wakes.md).

**Cause.** A grant lasted for as long as its run of writes did, and a launcher's right to write until it heard otherwise.

**First fix, for ranks.** A grant was also a lease: no direct write began later than 4 s after the rank asked for it, by a clock that counts a suspended computer's sleep.

**Fix, for the launcher.** It carries out file requests only under a lease of 3 s (`launcher/src/lease.rs`), which it renews while it runs and has news of a majority. Once that has lapsed, only an agent's
word that the job still runs renews it, so Ctrl-Z and `fg` work as before. A launcher that was stopped between two batches just serves no files until then. One that was stopped within a batch gets the
signal of [the fence](../takeover.md#the-fence) before its next instruction, and waits in the handler while another thread asks. If the job has ended, it exits there with the job's code.

**Fix, for `cancel`.** One that lacks the records returns only when all leases are over. At first it waited 4 s. But news of a majority may be 3 s old when it renews the launcher's,
so one that was cut off from the pool, and waited for room on its disk, wrote for 2 s more. Now `cancel` waits for that too (`leases_last`).

**What leases left.** A rank's lease did not stop a process that stands still between its look at the clock and its write, and no lease stops a write that a frozen kernel has begun. That is one write, where nobody has fenced.
The signal was not tried in ranks, where the program owns the handlers and the masks.

**Why no fix closes it.** A writer checks its right, and then writes. It may stand still in between for any time, in its own code or in a kernel, so only the storage can refuse the write. Of a POSIX file system
that can be asked only by moving the file from under the descriptor, which takes a running process that reaches the file. The open cases are just those that have none. Without direct writes the launcher would be that writer.

**Why a successor cannot fence a cut-off launcher's kernel.** That argument does not cover a launcher on a network file system, since its successor does reach the files. Assume only POSIX calls, and no control of the server.

1. The server applies a write to the file that its handle names, from whichever client it comes. So a successor can void a late write only by taking the name from that file.
2. In one history, the cut-off computer has an old write for the file. In another it has none, and a program on a third computer has the file open, and later appends and syncs.
3. No call shows another client's descriptors or cache, so the successor does the same in both.
4. If it leaves the file, the old write lands in the first history. If it puts a copy there, the other program's confirmed bytes are lost in the second, which is [A1](a1-attach-cuts-others-appends.md).

A late removal or rename goes by its folder's handle, so the same holds for the job's directory and whoever works in it. Only waiting is right in both histories, or turning the old computer off.
A server that can evict a client, as Lustre's and CephFS's can, closes the gap from outside.

**An independent check, by reading.** The second proof holds for a server that keeps no state, as in NFS 3, and a successor that cannot change the file's owner. So no fence is right on every server.
Step 1 is too wide for NFS 4. There a write under an `fcntl` lock is refused once the server has revoked that lock, and Linux by default fails it. That takes only POSIX calls, but it covers no names,
shuts out others' locks, and has not been tried. Waiting is right only without a limit. The first argument holds for a frozen kernel. A process that stands still in its own code can be killed by a timer, so that part is a cost, as follows.

**Tried, and taken out.** Each direct write ran under a timer that had the kernel kill the rank at the lease's end, and none began in the lease's second half. The script then passed.
But the kernel cannot tell a rank that has yet to write from one that is writing, or has just written. A pause of 5 s amid the writes ended a job under `--protect none` with code 137.
Where each process's first write took 5 s, a healthy rank was killed 9 times, and 5.6 s became 47 s. Slow disks and pauses are far more common than this bug, and after a crash nobody waits for the lease anyway.

**Tests.** In `tests/bugs/power`: `stale-writer-never-fenced.py`, `stopped-launcher-never-fenced.sh`, `cut-off-launcher-writes-on.py` and `stopped-launcher-goes-on.py`.

**Cost.** Such a `cancel` takes 7 s, and half a second more for each doubling of the pool beyond 32 machines. No files are served from 6 s after the last news of a majority; the job pauses at 8 s anyway.
A launcher that exits in the handler writes no `finished` event, and leaves its records in the job's directory until an `attach`. If it was stopped inside the allocator, and the asking thread needs that lock, it leaves with 75 after 15 s.

**Not taken.** A fence by a later `attach`: by then another job may have the file open, and would lose its writes to the copy. Nor should every launcher that has stood still give up, since that would end Ctrl-Z and `fg`.

**Attacked** with single writes that took 5 s, and with all agents stopped for 20 s: the job went on, and had the right bytes. Where every commit outlasts the lease, a set can begin only in a turn that serves nothing.
With syncs of 3.1 s, five runs began 3, 4, 6, 6 and 6 sets, where one without a lease began 6. Waiting for the renewal after each commit gave 5, 6, 6, 6 and 6, which was too little to keep it.

The longer wait of `cancel` was attacked by reading only. It is a fixed time, once for all jobs named, so it cannot hang.

**Direct writes are deleted.** They were first turned off by default, which left the bug to whoever turned them on. Now no rank has a descriptor of a job's file (`tests/bugs/process/rank-has-no-descriptor-of-output.py`).
Bulk output goes at the launcher's [0.4 to 0.7 GB/s](../direct-writes.md).

**A takeover on a network file system needs the old computer off.** Each launcher notes whether any folder that the job may write is on a file system that is not known to be local.
If so, and it has not left in good order, `attach` or `restart` on another computer runs the user's `--power-off` command first, or needs `--force`. A standby that has neither refuses as it starts.
`tests/bugs/operations/standby-needs-power-off.py` shows that on a FUSE mount.

**Attacked.** `restart` had only `--force`, which would have become a habit on every new fleet, and overrides all its other refusals. It now takes `--power-off` too.
A `cancel` on the other computer took the lock, and so wiped out the old one's name; a `restart` then went ahead unasked. The name now stays among the records, and `cancel` gives it and exits with 1
(`restart-needs-power-off.py`). A new job in the same directory is not held up, as after a killed `mpiexec`.
