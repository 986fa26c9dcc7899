# S2: a paused job repaired no copies

**How it showed.** Machines were lost one at a time, and replaced, while a job was below its minimum or waited for another rank. After three
losses a rank had no copy.

**Cause.** Only a rank's own machine made copies, and such ranks had none.

**Fix.** A rank that has run nowhere for 5 s with fewer than two copies on usable disks gets further holders (`pool/repairs.rs`). That includes one
which has a machine, and cannot start until its log is stable. Each asks all that
have a copy, and keeps the latest checkpoint and the longest journal (`keep/repair.rs`). That is what those disks could have had themselves,
so a rescue or revival judges it by its claim like any other. The holder becomes *ready* only if the rank merely waits for a machine, and the
copy is from a ready holder: only then is the journal known to be whole.

**Tests.** `operations/paused-job-loses-copies.py`, also with `stranded`; four scripts in the simulator's `pauses`.

**Cost.** Two decrees and two frames are new.

**Attacked** with about 1,000 simulated pauses of five kinds, with losses, power cuts and damage aimed at the repairs and rescues. None gave a wrong result, and single losses 15 s apart lost no job.
One showed [S16](s16-paused-rank-without-holders.md).

**Tried and undone: `chaos` that strikes during repairs,** as long as a copy is left. A machine that a repair needs is given up 2 s later, and half the faults then met one.
The tutorial's run with faults took over 100 s on a busy host, and its test ran out of time. So `chaos` waits for repairs as it did, unless it is given `--overlap`.
That was not the only cause: on cores that other tests shared, that run did not end in 110 s on dcc7773 either.
So `make test` now runs the tutorial's test alone, with its limit and workload unchanged.

Later, on busy hosts, the test was silent for 38 to 73 s of its 102, and 38 to 52 s on the build before. The run with faults took 12 to 50 s of that: each fault costs about 2 s, and a starved job meets more of them.

## Without a majority

Nobody can be named a holder then, and replacements cannot join. So three losses, however far apart, still lost a rank.

**Fix.** Hinted handoff (`keep/hints.rs`). A machine that has had no news of a majority for 4 s tells its neighbours, and those with the same ranks, which copies it has and how many more it could take.
So does one that cannot join, if its disk has nothing of the job. A member whose job has paused, and who hears of no other copy of a rank, hands its own to one of them, members first.

A hint needs no proof of its own. It is what the sender's disk had, with the log cut where it is settled, and is offered and judged as an [own copy](s11-last-checkpoint.md#the-restart) is. So a wrong guess that a machine is dead
costs only disk. It is deleted once a later checkpoint is saved. A disk that the pool has never seen is not set aside if it has only hints, and those are of the job's history.

**What failed** at first, in the simulator:

- A hint had only the saved checkpoint. The commit that had waited all through the outage was entered when the majority returned, and made it old. It now has the provisional one too.
- The machine with a hint was made a new holder of that rank, and the pool does not count a holder that is not ready. Now any holder offers a saved checkpoint that the pool has not heard of, once the rank is stranded.
- A machine that had only stood still took part as soon as it woke, and had then heard of nobody. Only the time that it is awake counts now.

**Tests.** `operations/no-majority-repairs-nothing.py`; `members_replace_lost_copies_without_a_majority` and `machines_that_cannot_join_replace_lost_copies` in the simulator.

**Cost.** Two frames and a field in records. Without a majority each machine sends about 35 small frames a second. A member may keep a third machine's copies until the next checkpoint, as in any repair; a newcomer those of three.
A hint lacks the determinants that were not yet settled, so a job that is rescued from one may halt for `--go-back`.

**Attacked** with 4,000 drawn seeds, over which were laid an outage of the coordinators, three losses, pauses or restarts in one copyset, newcomers, and power cuts during the handoff. 1,889 came to a hint, and none of those broke a promise.

**What is left.** Only members hand copies on. A machine that has yet to join has no address that others know, and one that has restarted has a disk that no current log has reviewed.
So once no running member has a rank, its copies are not replaced any more (`recovery/newcomers-pass-no-hints-on.sh`, `recovery/restarted-members-pass-no-copies-on.sh`).

**Tried and undone:** letting a member that has restarted hand on each rank that no running member has. It only read its disk, and listed no rank, since that disk had yet to be reviewed.
The second script's faults then lost no job, in the simulator or on twelve real machines. But those hints took the room of others, and lost jobs that had survived ([S810](s810-hints-of-restarted-members-take-the-room.md)).

**Tried and undone:** letting newcomers hand copies on as members do. All 8 timings of that script still lost the job, since a newcomer hears only from the members that it has called.
Members could introduce newcomers to each other, but not those that start after the last member is gone. Such a machine knows the addresses in its `--join` and in the cluster log, which cannot be written.
If all of those are dead, it and the machine with the copy have no way to find each other, whatever the protocol.

**Attacked again** with 5,000 seeds that add forks, old and damaged disks, and later rollbacks and rescues while hints are about. That gave no wrong answer; two outages in a row, and a spare, showed [S110](s110-stale-hints.md) and [S111](s111-spare-takes-too-few.md).
On real processes a machine with another secret got nothing, hints were gone after the job, and with every hint damaged the job waited. A hint is read only by a restore, so until then a damaged one passes for a copy.
Power cuts 3 to 11 s apart trip the simulator's check of progress (7 of 700 seeds). In the one that was read nothing hangs: the launcher takes 4 s to notice each cut, the next comes before the job gets further, and the check adds those up.

## Every machine hands on

What was left above is closed by one rule: whoever has a copy says so and hands it on, and whoever has room takes one, joined or not.

- **Which disks take part.** One that would pass its review if the machine joined now: all on it is readable, and of the history that the machine knows (`machine/handoff.rs`). It is written only once it takes a hint.
- **What counts as a copy.** [S810](s810-hints-of-restarted-members-take-the-room.md) came of counting no restarted disk, for fear of an old one. Such a disk now counts if its log is settled as far as the counter knows to have been relied on,
  which is how a rescue tells an old disk. So three sound disks that restart hand nothing on, and S810's test still passes.
- **How they find each other.** A survey's answer says who gave it, and each machine passes on the addresses of those that it hears itself (`unjoined.rs`).

**What failed.** Holding members to that test too. Their logs grow until the job pauses, and their word is up to a second old, so each took the others for old. Needless hints used up the room, and 3 of 20 timings lost the job.
And going by the counter's own disk for what was relied on: one that was old by a single roll call passed, in 1 of 20. It now goes by the most that any machine says.

**Tests.** `machines_that_cannot_join_hand_copies_to_each_other` and `machines_that_have_restarted_replace_lost_copies_without_a_majority` in the simulator's `pauses`; the two scripts above; and `operations/restarted-machines-hand-copies-on.py`.

**Cost.** A machine's description in each survey, and up to 32 in each frame that lists copies. A machine that dialled another before it joined goes on dialling it if that one never joins. If far more than 32 machines all restart without a majority, those with the same rank may not meet, and then make needless hints, within the usual room.

**The limit.** No system can give a copy to a new machine N if every address that N was started with is dead, and nothing else can be written and read by both sides.
The machines with copies then hear exactly what they would if N did not exist, and N what it would if they did not. That assumes a network without broadcast, whose addresses may not be scanned, as in most clouds.
