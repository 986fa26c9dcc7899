# Full disks

**The problem.** When no other disk had room, a rank's own machine became its only holder, and the full ones were struck off. The job went on
and published, so the loss of that one machine ended it. A script of the simulator showed this in 54 of 60 timings, and
[no checker objected](independent-check.md#changed-tests).

| Option | Verdict |
| --- | --- |
| Pause unless three disks have room | Not built. A pool of three would stop for one full disk, though a rank's own disk and one other outlive any one loss. |
| Pause only if some rank has no other disk with room | Not built. It differs from the next only when the one disk with room is a spare's, and each restore could change the answer. |
| Pause unless two disks have room | Chosen (5c3fefe). It is a fact about the pool, and fits in the message. |

Stopping the ranks is not enough. Three more things make the rule hold:

- **No roll call is answered** during the pause. Otherwise output that was waiting would be published, and the disk of a holder that has just
  been lost would come to count as old.
- **A rank always wants two holders**, full or not. A full one must write before any other is struck off, so the copies that exist stay.
  It also has the journal in memory, from which a rank can be restored. A guest whose host and home are the only two with room is held by both,
  since it is about to move from one to the other.
- **An inquest that reinstates a rank's own machine keeps the other holder's disk listed.**

A pool with fewer than three machines that are not draining goes on as before.

## What I had wrong

- That the first two would do. The script still lost 27 of 60 jobs. The holder had missed one batch, so only the host was reinstated, and
  the holder's disk was forgotten although it had all that had been published.
- That a pool had been small only if it was so before its first loss. The narrowed checker then blamed five seeds in 20,000, each a pool
  of one whose machine had restarted before the job.

## A pause that hid the other

A disk counted as full only once it had refused a write. But a second after disks fill, the job [pauses for want of room for own copies](room-for-own-copies.md), and then writes nothing.
If no generation fell into that second, no disk was ever found to be full. `status` showed none, they kept their seats, and roll calls went on with room on one disk.
`with_room_on_one_disk_a_job_waits_and_outlives_that_machine` takes a generation every 2 s, so it failed only now and then. At usual intervals that order is the rule.

| Option | Verdict |
| --- | --- |
| One wording for both pauses | Not built. The test would pass, and the rest would stay as it was. |
| Any disk that could not take the next generation counts as full | Not built. One that has 10 GB free would stop the pool's small jobs for a large one's sake. |
| Such a disk does if it also has under 256 MiB free, and the job waits for it | Chosen (`channel/quota.rs`). |

## What remains

A disk with room for outcomes alone once ended the pause at each try. [It is now measured first](log-on-disk.md#pausing-once).

Of 100,000 fresh seeds after the change one failed (47037135), and it had no full disk. A `restored` reached the launcher after the warning that
every rank goes back, so nothing explained the next one. The warning is now given again in that case.
Of the next 100,000 one failed too (48051665), again with no full disk, and there the checker was wrong. A machine died 3 ms before the user
resumed a suspended job, and the checker counted the suspension towards the 15 s in which the job must pause. It now counts from the death.
A third 100,000, at 563dc30, all held.
