# S16: a paused job's rank that had lost both holders was never saved again

**How it showed.** Two machines were destroyed together, which took the job below its minimum. A third went half a minute later, and
a rank was lost for good, although three other machines had had room for its copies all the while.

**Cause.** With no holder to copy from, a rank needs a fresh snapshot. The processes of a paused or suspended job are stopped, so it never took one.
[S2](s2-paused-job-loses-copies.md) covers only ranks without a process.

**Fix.** Such a rank, and no other, runs as far as that snapshot, and is stopped again (`Processes::run_to_snapshot`). It is then saved alone.

**Tests.** `operations/paused-rank-loses-both-holders.py`; `pauses::a_rank_that_loses_both_holders_in_a_pause_is_saved_again`.

**Cost.** In a pause that rank computes until it next sends, waits or polls.

**Where no snapshot can be saved.** None can while another rank is stranded, since it may depend on that rank's lost outcomes; nor alone under `--protect global`. There the new holders
copy the last saved checkpoint from the machine's [own copy](s11-last-checkpoint.md#the-restart), as they would from a holder (`Tenant::can_repair`).
`recovery/rank-loses-both-holders-while-another-is-stranded.sh` and two scripts in the simulator's `own_copies` test that.

**Without room for own copies** there was nothing to copy from. But no checkpoint is begun while a rank is stranded, so the room for the next one is idle. Such a machine now fetches its ranks' saved checkpoints
into that, if twice their size is free, and gives them up when no rank is stranded any more (`Room::Borrowed`). They serve only new holders: no roll call settles their logs, so a machine that is given up still takes a last checkpoint.
`recovery/stranded-job-without-room-for-own-copies.sh` lost the job in 7 of 8 timings, and now in none. Of 800 seeds that add restarts, cuts, kills and power cuts, 444 complete where 264 did, and none breaks a promise.
Three complete only without it. In each a checkpoint that was under way wins or loses its race with the next fault.

**Cost.** While a rank is stranded, such a machine has one more image of each rank that it runs, and one more transfer.

**What is left.** Both holders of such a rank may be destroyed before that transfer, which begins within 10 s (`recovery/holders-are-destroyed-as-a-job-without-room-is-stranded.sh`). Its saved checkpoint is then on no disk.
Its live process could still be copied, but only as a [last checkpoint](s11-last-checkpoint.md), which may depend on the stranded rank's lost outcomes and must not be passed on.

**Tried and undone:** running such a rank to a snapshot although another is stranded, and saving that alone if it depends only on stable outcomes, as a move does. In the simulator the job then
survived 3 of 20 timings instead of 2, even with a program that reads no clock and has no wildcards. Where a snapshot falls is itself an outcome, and none becomes stable while a rank is stranded, since no roll call is made.
So the copy would have to count as a last checkpoint does, on a machine that is not the rank's, and cease to count if the rank goes on in the same epoch. The third attempt below built that.

**Tried and undone:** saving that snapshot on the new holders at once, without waiting for stability. With 60 timings of the open script, 25 complete as things are. If its manifest says what it depends on, as a last checkpoint's
does, still 25 do, presumably since the stranded rank's returning disks then look old. If it does not say so, all 60 do. But a global rollback could then discard outcomes that the checkpoint has acted on, and give a wrong answer.
So the copy helps only if it can state a dependency that a rescue may meet from piggybacks, that makes no disk look old, and that bars a rollback. A claim has no such field.

**Tried and undone:** that field. The rank ran to a snapshot, which its new holders kept as a provisional checkpoint that no commit names, so nothing was called saved and no log was trimmed. Once the rank was stranded they offered it
as a last checkpoint. Its manifest and claim had `depends` beside `relied_on`, and a rollback had to reach that. It took about 45 lines. Of 60 timings of the open script 10 then completed without it, and the other 50 came to such a checkpoint.

- If a rescue must meet `depends` from the disks, still 10 complete.
- If it is waived while a holder that took the snapshot has stayed up, and so has heard its machine's piggybacks, 54 complete. In the other 6 the rescue never ends although the copy is there, which breaks the simulator's check of liveness. The cause was not found.
  With a program that reads clocks 95 of 100 complete, 5 fail in the same way, and none gives wrong bytes.
- If those holders restart too, or the pool loses power, it gains nothing: 8 of 60 either way. The piggybacks were only in memory.

The waiver is not safe as it was built. A holder's account has what its own ranks depend on (`Account::outcomes_below`), not what its checkpoints do, so a rescue from disks alone could discard outcomes that the snapshot has acted on.
That was found by reading, and no run showed it. The waiver would have to hold only in a rescue from piggybacks, and those do not travel in a job that syncs. So this attempt failed, but it does not show that no fix is possible.

**Attacked** as it stands, without those attempts, by reading the changes between the kinds of room, and with 17,000 fresh seeds, a seventh of them with small disks. Nothing was found.

**Attacked again** with 1,100 seeds on small disks that take a second copyset away during the wait, with old, damaged and full disks aimed at the borrowed copies; 550 came to one. None gave a wrong answer.
Two halted needlessly, also without that room ([S811](s811-syncing-job-without-room-halts.md)). The records do not say that a copy is borrowed, so after a restart it may be offered. It then claims no settled log, like an old disk.

**Since then** a machine runs a rank [only with room for its own copy](../room-for-own-copies.md). Last checkpoints and borrowed room are gone, and own copies do not come out of `--log-disk`.
