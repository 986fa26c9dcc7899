# M12: children missed files, ran twice, or were cut off

All with exit code 0. The scripts are in `tests/bugs/process`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A child found a file short. | Writes were on their way. | Before a child starts, its rank waits for its own writes and their owners' (`Request::Settle`). | `child-misses-closed-file.py`, `child-misses-flushed-file.py` |
| `popen("cat >> f", "w")` appended twice. | A replay ran it again. | It runs at the launcher, like `system` ([M24](m24-filters-run-late.md)). | `child-output-doubled.py` |
| So did children of `fork`, `posix_spawn`, `popen(…, "r")` and `subprocess`, and they gave other answers. | Likewise. | A transcript, and a guard; see below. | `read-child-runs-twice.py`, `children-run-twice.py`, `repeated-child-goes-unnoticed.py` |
| `subprocess.run(…, stdout=file)` wrote nothing. | The child had only the file's placeholder. | It gets a pipe, whose bytes the rank writes; and for reading, the machine's file. | `children-run-twice.py` |
| `system("gzip f &")` was killed. | The job's end killed its commands. | As `mpiexec` does, the job waits while anything has the stdout or stderr of a command, script or rank. What commands have left besides is not killed. | `background-command-cut-off.py`, `redirected-background-cut-off.py` |
| So was a rank's child with both streams redirected. | The rank's end killed its group. | If the rank ends well, neither its agent nor a local pool kills what it has left. After 2 s the rank hands its children's pipes over to `cat`, and ends (`children/exit.rs`). | `redirected-child-cut-off.py`, `idle-child-cut-off.py`, `children-outlive-job.py` |
| On a machine without the job's directory, a child's file was lost. | It lay in the agent's folder. | The rank looks there when it has no child left. If a file remains at its end, that is named and the code is 1 (`files/strays.rs`). | `childs-file-is-lost.py` |
| After `restart`, a child appended a second time. | The undo log knew nothing of children. | It has the time of each start. A restart stops if a file in the job's directory has changed since the first, other than by the log's records (`undo/children.rs`). | `restart-repeats-child.py` |

**The transcript** (`intercept/src/files/children`). From the start of a child until it has none left, a rank notes the results of its reads, writes, polls, signals and waits on them, and what they print.
That becomes one record of the determinant log, which a replay looks up at the start (`rank/src/keyed.rs`). Its children then exit at once, and the calls get the old results. No snapshot falls in between, since a child bars those.
Recording each call as it is made would be simpler. But a log could then end half way through a child, which a new run would have to match byte for byte.

**The guard.** A record of each start is stable before the child runs. A replay that finds it, and no transcript, runs the child under a seccomp filter, and a monitor judges each call that opens or changes a name.
[The rules](../../docs/children.md#child-processes) let harmless children go on, and most that write their output anew. Anything else stops the job before the change is made.

**Cost.** Each start waits for the replicas' disks: about 35 ms on a local pool. Up to 1 MiB of log for each transcript, and a new kind of record. A child's stdout appears when it is collected, so after what the rank has printed meanwhile.
A daemon delays the job's end by 2 s, and stays on the pool's machine, as it does under `mpiexec`. Where it cannot stay, the code is 1 ([M52](m52-child-awaits-its-rank.md)).
With `--archive` each start also syncs a record of a new kind, and `restart` needs `--force` even if children have only written files anew, or another program has changed one.
Some jobs now stop that used to repeat a child's writes, even where that did no harm ([M51](m51-unrecorded-children.md)). Before Linux 5.5 any child that must run again stops the job.

**Open.**

- A child that has appended when its rank is lost stops the job (`interrupted-child-ends-job.py`). Nothing tells its bytes from those of others. On another computer the same holds if it has yet to append, since its first run may still be alive.
- What a rank has left running is not protected. If a replay has run it again, and it has left the rank's process group, its calls on names fail once the rank has ended.
- Children use their machine's files, and the undo log lacks their changes. A restart does not notice a removal, a change outside the job's directory (`restart-repeats-child-elsewhere.sh`), or an old time that a child has put back.
  To log them, a monitor would have to hold each call until the launcher has saved the file. Its only way there is the rank's stream, which a replay must repeat byte for byte.
  Stopping `restart` after any child at all was tried. It refused for a change elsewhere, but also for a child that had changed nothing, as in the test of [M330](m330-own-log-stops-restart.md), so that `--force` would become a habit.
- Children that start within `daemon`, or `forkpty` where there is no sandbox, are neither replayed nor guarded. For those before joining see [R41](r41-calls-that-bypass-the-launcher.md).
- The guard does not see that a file is missing because the first run has removed it. Where Yama hides a grandchild's memory, it lets all its reads pass, and none of its writes.

**Rejected.** Running all children at the launcher: they ask about their own machine and parent, share semaphores with it, and may be the job's real work.

**Attacked** by running a program that drives its filter step by step, which the first fix broke: [M24](m24-filters-run-late.md).
Also by 24 small Python programs, each compared with MPICH after a replay from the start, and by seven kills and a drain of two ranks that start three children at each step, with a checkpoint each second.
Timeouts, `poll`, `asyncio`, threads, pools without files, imports that start children, 50 MB of output and the two ranks were right. The rest is [M51](m51-unrecorded-children.md), [M52](m52-child-awaits-its-rank.md) and [M53](m53-child-and-open-files.md).
The naming of lost files was tried with listings, logs, HDF5 and temporary files from before joining, on machines without the job's directory. Only a file that was truly lost was named.
Children that outlive their rank were compared with MPICH in 18 programs, and `restart` was tried after a harmless child. That found [M330](m330-own-log-stops-restart.md), [M331](m331-child-outlives-cancelled-job.md)
and [M332](m332-left-childs-output-is-lost.md). See also [M333](m333-exec-loses-childs-output.md) and [M335](m335-failed-rank-cuts-child-off.md).

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here.
