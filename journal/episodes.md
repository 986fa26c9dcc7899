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

## Discarded writes are compared

When an ended episode runs again, the files keep the first run's bytes, and the rank hears from the second. That is right only if both write the same.

| Option | Result |
| --- | --- |
| Discard nothing, and stop | Not built: it gives up the children that do repeat ([M51](bugs/m51-unrecorded-children.md)). |
| Compare with the file as it is now | Not built: nothing tells where the first run's appends began, so `23` would pass for `123`. And the job may have changed the file since. |
| **Record checksums with the episode's end** | Chosen (`files/src/service/repeated_writes.rs`). |

The supervisor notes each file that a child opens for writing, and its size then. If the episode has no transcript, the record of its end has a 64-bit checksum of each file from there on.
A second run writes to one stand-in for each file. When its last child has ended, and before the rank next sends, prints, uses a file, is saved or exits, those must have the same checksums.
It must also have opened each file of the job's directory that the first run left. Otherwise the job stops and says why.
A wrapper's episode has no end, so its files are compared when it hands the rank over (`wrappers-discarded-writes-differ.py`).

Such an episode now ends by reading what it has written, up to 1 GiB a file. A replay stops needlessly if several processes appended in another order, if another rank appended to the same file meanwhile,
if threads' children overlap otherwise than at first, or if the record is from a release without checksums. What the rank publishes while the second run is still under way is checked only as any replay is.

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
That did let a rank skip a wait that began just after its move, which it no longer does (found by reading; no test shows it). It was also the first guess when the script failed in half its runs under load, and wrong again.
The events of five such runs show rank 1 on rank 0's new machine, still waiting for its own checkpoint when that is lost. It had published nothing, and the job stopped as the manual says.

A second thread that printed just after a restore read the demands before the arena was mapped, and crashed the rank in about one drain of four. Threads without MPI no longer read them, and the others wait for the snapshot's end.

The guard discarded a finished child's repeated writes without comparing them. A child that appended the time to a file, and told its rank the same, left the two at odds with code 0 (`discarded-writes-differ.py`).
`child-after-a-move.py` met that in about one run of three, in a second rank of the lost machine. They are now [compared](#discarded-writes-are-compared).

A machine that was lost up to 0.3 s before the last rank's end took an exited rank's daemon with it, and the code was 0 in three runs of three. The job's end [now awaits every machine](bugs/w5-last-loss-cuts-work-off.md).
