# An episode of children ends in a record or a checkpoint

**The problem.** A replay skips a child only if it has a transcript of all that the rank heard from it ([M12](bugs/m12-children.md)). Any other child ran again under a guard, however long ago it had ended, and the job mostly stopped.
Each new way to miss a transcript was a new bug: [renewed workers](bugs/m770-renewed-workers.md), [threads' children](bugs/m420-threads-children.md), a handler of `SIGCHLD`.
And a child that left work in the background was taken for over (W5). Its rank was checkpointed and lost, and the job ended with 0 and half a file.

**The rule.** An *episode* lasts from a child's start until the rank's process tree has no other process. No snapshot is taken amid one. If its transcript is whole, that closes it.
Otherwise the rank demands a checkpoint, and waits for it before it next sends, prints, uses a file or starts a process (`rank/src/demands.rs`). A loss amid an open episode meets the guard, as before.

## The wait

- Any saved checkpoint used to end a wait, even one whose snapshot came before it. Demands are now counted, and a checkpoint meets those that came before its snapshot.
  The simulator's ranks make demands in `a_rank_that_demands_a_checkpoint_goes_on_with_a_later_one`, which also shows that no wait hangs under faults.
- A replay does not wait, since it is not saved before it has caught up. A trial that did wait hung in 4 of 12 runs.
- In that trial a wait took 0.41 s for a small Python and 0.91 s with 256 MiB, against 0.03 and 0.14 s for a transcript. So transcripts stay, and no wait begins once they have taken 5% of the run.
  The run counts as at least a minute, or a second episode in the set-up would stay open.
- If the snapshot fails, as for a socket, the next wait comes after 1 s, then 2 s, and so on. The demand stays.
- Only a thread that uses MPI can take a snapshot, so the others do not wait.

## Whose orphan is it?

| Option | Result |
| --- | --- |
| Ask `waitid` | Misses every orphan. That was W5. |
| Search the process group | Misses a daemon, and what `timeout` starts. |
| Make the rank a subreaper | Not built: the program's `wait` would meet children that it never had. |
| A subreaper process above each rank | Not built: exact, but a plain solver would pay a process a rank, through which every signal and status must pass. |
| **Make the agent a subreaper, and mark each tree** | Chosen (`shm/src/tree.rs`). |

The mark is the hard limit on file locks, which the kernel ignores, every descendant inherits, and only root can raise. A rank reads its agent's list of orphans, which is mostly empty, at each snapshot and at the end of an episode.
A process that both sets that limit itself and leaves the process group is missed. The agent kills a lost rank's whole tree, or a daemon would go on beside its own replay.
A rank that has exited is not saved while its tree lives either, so a loss then replays it, and the guard speaks.

**Rejected:** to checkpoint beside background work, and end with 1 after any restore from there. Logs would stay short beside a daemon, but every move of a healthy job would cut the work off.

## Cost

A rank that leaves a daemon is never checkpointed again, and its later children have no transcript. stderr names the daemon, and `system()` starts one at no such cost.
A solver without children reads two more words at each send and file call, and one file in `/proc` at each snapshot. The agent reads that file ten times a second.

## Tests

In `tests/bugs/process`: `unrecorded-children-run-twice.py` and `background-work-is-cut-off.py`.

## Attacked

Python programs ran under MPICH, undisturbed, and with their rank killed. Background work that had ended, 40 children in a row under a handler of `SIGCHLD`, the resource tracker of `multiprocessing`,
and settings in a replay from the start gave MPICH's output. Children beside a socket, and a living `Pool` that appends, stopped the job by name. A replay from the start on a stricter machine [fails](bugs/m761-settings-after-a-restore.md).

A move amid the wait ended it, and counted as a failed snapshot. So the rank published, and a loss then stopped the job. The wait now goes on at the new machine (`tests/bugs/histories/child-after-a-move.py`).
The first guess was that a moved rank counts as a replay for a while; waiting that out changed nothing.

A second thread that printed just after a restore read the demands before the arena was mapped, and crashed the rank in about one drain of four. Threads without MPI no longer read them, and the others wait for the snapshot's end.

**Open.** The guard discards a finished child's repeated writes without comparing them. A child that appends the time to a file, and tells its rank the same, leaves the two at odds with code 0 (`discarded-writes-differ.py`, expected to fail).
`child-after-a-move.py` meets that in about one run of three, in a second rank of the lost machine, and so is still expected to fail.

A machine that was lost up to 0.3 s before the last rank's end took an exited rank's daemon with it, and the code was 0 in three runs of three. That is a limit: `mpiexec` too ended with 0 while that daemon's work was half done,
since it had neither stdout nor stderr. So the code never vouches for such work, and a loss a moment after the end does the same under any MPI.
