# S11: a short cut fenced the only state of a rank

**How it showed.** A rank's machine was cut off for 5 s, unharmed, while both its holders were destroyed. On its return it ended the rank, and the job waited for good.

**Cause.** A machine that learnt that it had been given up ended its processes at once, and it keeps no checkpoint of its own ranks.

**Fix.** It first looks at all entries that have arrived. If some of its ranks are still lost, and the pool has no disk of theirs, nothing can have replaced them. It then takes a
*last checkpoint* of each, with all of its log, to its own disk, and only then ends them and rejoins (`share/last_checkpoint.rs`). A `LastCheckpoint` entry makes it a former holder,
and an ordinary rescue follows. Such a checkpoint has not waited for its determinants to be stable. So it counts only while no holder has one, only with logs that reach all that
it depends on, and never once the rank has gone on without it (`pool/last_checkpoint.rs`).

**Tests.** `tests/bugs/run.py S11`, and `to_both_holders_for_good_while_the_machine_is_cut_off` in the simulator.

**Cost.** Such a machine rejoins later, by one checkpoint, and by at most 10 s if a rank makes no MPI call. Its disk has that checkpoint until the rank is secure. There is one more kind of entry.

## The restart

A machine that *restarted* while both holders were destroyed had nothing. Nor had one that heard that it was given up before its holders were, or a rank that was killed just then.

**Fix.** A machine keeps an *own copy* of each rank that it runs and does not hold (`keep/own_copies.rs`). It has what a holder's disk has: the saved checkpoint, the next one, and the
determinant log, which each roll call settles. A seal waits for it, so it has every checkpoint that is called saved. After a move or a restore it is fetched from a holder.
The pool knows nothing of it until the rank is stranded and the disks that it counts are not enough. An `OwnCopies` entry then makes the machine a former holder.

No new proof was needed. The log is cut where it is settled, since an inquest may have discarded what follows. What remains is a disk that a holder could have had if it had been given
up at that moment, and rescues and revivals judge it by the same claim. A last checkpoint is now taken only where there is no such copy.

**Tests.** `recovery/own-disk-is-last-copy.py`, and `own_copies` in the simulator. One random seed in seven has disks without the room, and so have the scripts for last checkpoints.

**Cost.** Half as much again of disk, and of writing checkpoints and determinants; nothing on the network but one more transfer after a move or a restore. A disk now has up to six images for each
rank that its machine runs, where [H8](h8-three-images.md) had four. Four are still enough to run: own copies are kept only with room for six and 256 MiB, and are given up when the disk is full.
A job takes no more in all than it did: own copies come out of the logs' part ([S62](s62-own-copies-beyond-the-total.md)). Without that rule `memory_and_disk_level_off_…` failed, with 480 MiB for 384.
Records have one more field, and there is one more kind of entry. The time that this adds to a checkpoint has not been measured on real machines.

**What failed.** Staying within four images. A commit needs the old and the new image of both held ranks, so the own copy would be gone during every checkpoint, and just after each `saved`.
At first the copy's record was written after its parcels, which made a simulated job that does nothing but checkpoint (`--direct` seed 184) 5% slower, and miss its deadline.

**After an arrival** the copy was fetched only once the rank had caught up, was secure and had no snapshot. In a pause or a long replay that is never, and a restart 25 s later lost the job
(`the_machine_restarts_long_after_…`). Now it waits 10 s at most, and then gives way to nothing, so a longer replay shares its network with one more transfer.
Until it is there the rank is being repaired, and three more machines that fail within a repair leave no copy that could have been made.

**What is left.** There is no own copy where the disk or `--log-disk` lacks the room (`recovery/restart-without-room-for-own-copies.sh`). The restart then ends the process, and the only two disks that had room are destroyed,
so no fix is possible within [the disk's bound](s62-own-copies-beyond-the-total.md). The job now warns at its first checkpoint, and says what to free or to raise (`a_machine_without_the_room_says_so`); not if
a holder is on the same file system, where a third copy would outlast nothing. A damaged own copy is found only when it is read.

**Attacked** with 3,600 simulated seeds that destroy a holder, destroy or restart the other, and pause or restart the machine, also with an old disk or with the whole pool. Up to three more faults came before or during the rescue:
drains, kills, damaged, full and stalled disks, and power cuts; some runs had archives, or a store that went back. 1,401 came to an `OwnCopies` entry, and none broke a promise.
By reading: an own copy that is damaged unnoticed keeps its machine from taking a last checkpoint. No run has shown a job lost by that alone, since the simulator's damage also strikes what the disk holds for others.

## The last checkpoint

**Not taken.** Taking the live process back would need every stream and fence to undo a loss.

**Attacked** with 600 simulated seeds, 433 of which came to a last checkpoint, with up to two more faults aimed at it. None gave wrong bytes. Four lost the job in a power cut
just after the rescue: two by [S14](s14-unused-last-checkpoint.md), which is fixed, and two by what is left of it.

The earlier transfer and the warning were attacked by reading, and by the 5,000 seeds of [S2](s2-paused-job-loses-copies.md#without-a-majority), a third of which came to an `OwnCopies` entry. Nothing was found in them.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
