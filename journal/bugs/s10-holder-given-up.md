# S10: a holder that was given up for a moment no longer counted

**How it showed.** A rank's machine and one holder paused. The other holder testified, and was destroyed before the rank had started again. Both paused machines came back alive,
and the job halted, took its survivors back, and then waited for the destroyed machine for good (seed 72677).

**Cause.** The new epoch, which never ran, made the machine drop its log and the holder outdated. And the survivors were ended before the disks were known to be enough.

**Fix.**

- The verdict notes where the log ends (`Post::log_tip`). While the rank has not started, any copy that ends there is whole ([H2](h2-stable-starts.md)).
- The machine keeps its log through the new epoch, and lends that much of it (`Keep::unstarted_journal`). What it has beyond may depend on outcomes that the verdict discarded.
- If a rescue finds that a rollback would lack a copy too, the job neither halts nor goes back. It waits for copies (`Job::rollback_would_wait`).
- The simulator judges a lost job by the disks that the last `saved` event names (`sim/src/world/copies.rs`), and no longer by whom the protocol calls a holder.

**Tests.** `to_one_holder_for_good_just_after_…` lost the job in 8 of its first 40 timings without the machine's log.

**Cost.** Two fields in posts, and a log that stays in memory until its rank is secure.

**What is left.** A holder that was given up while the rank *ran on* lacks its later determinants. It can borrow them from any newer holder, or from the machine, but not once all of those are destroyed: then they are gone.

**In a job that syncs,** the same faults halted the job in 9 of 40 timings, and lost it in one: the destroyed holder's *own* rank had lost its disk, and had run on without its holders. Two rules were missing.

- Its new holders had been sent all of its log, and were not ready only for want of the checkpoint. Such a holder now copies that from the old ones when they return, and is then ready,
  provided that its log is the very one that the inquest would go by (`Job::has_whole_log`). The inquest then ends as any other.
- Or its last batch had reached no holder, and only an empty one the new ones. If a recipient is back without that batch, and nobody has heard from the machine since that recipient was given up,
  nothing has been done on it, and it does not count (`Inquest::cut_by_returners`).

The simulator's `to_a_machine_for_good_whose_…` test both. They cost no new entry or frame; the first takes a repair, and so 5 s.

Then no timing lost the job, and one in 40 halted it (`recovery/syncing-machine-is-destroyed-while-its-holders-are-away.sh`). There the machine was heard after its second holder was given up, and was destroyed
2 ms later. Its batch may then have passed on the new holders' answers to an empty one, so survivors could indeed depend on what nobody had.

**One more batch.** In a job that syncs, a batch that a departed holder has not answered now passes only with the next, which brings the new holders the logs (`Gate::missed`).
So if a recipient is back without the last batch, and no holder has had a later one, nothing has been done on it, whenever the machine was last heard (`Inquest::is_last`).
That script passes, and `to_a_machine_for_good_whose_last_batch_…` allows no halt where it had five in 40. It costs such a job one round trip and one write when a holder is lost.

**The last halts.** Of 600 timings aimed at those milliseconds 6 still halted, and with links of 10 ms one in four. They had two causes.

- A holder's rank had been placed on the machine that was its last replica, which was then destroyed. Nobody could tell whether it had run there, and a verdict is for all of a machine's ranks or none.
  A lost rank now replays elsewhere than on its last replica, if any machine that does not hold it has the memory (`Job::place_waiting`). Jobs that piggyback had halted so too.
- If the holders returned far apart, a repair came between, and any repair kept the inquest from discarding the unused batch. Only one that has made a holder ready does so now (`Post::is_repaired`).

`recovery/syncing-machine-is-destroyed-as-it-restores-its-holders.sh` halted in 30 of 120 timings, and `to_a_machine_for_good_whose_holders_return_far_apart` tests the second.
Of 1,800 more timings, on 6 to 9 machines and with returns up to 9 s apart, none halts. Such a rank's checkpoint now crosses the network where it would have been read from the disk, and the rank migrates afterwards.

*Tried and dropped:* stranding such a rank if its log was not stable yet. That passed the script, but left 40 of 600 other timings halting.
Where no other machine can take the rank, it still runs on its last replica. If that is destroyed, its determinants may truly be gone, as above.

**Attacked** with 600 simulated seeds in which the machine and one holder pause or restart, and the other is destroyed during the restore, half of them with a power cut. 22 lost the job ([S15](s15-log-on-one-disk.md)), and pass now.

The two rules for jobs that sync were read against the way batches are acknowledged, and attacked with 1,900 seeds in which both holders pause or restart, and the machine is destroyed or fades within 400 ms of their loss, among other faults. None broke a promise.

The rule of one more batch was read against every use of `Gate::has_passed`, and attacked with 800 seeds in which the machine is cut off from its new holders just as they answer, and is then destroyed.
None broke a promise, and 5 halted. With the inquest's rule and without `Gate::missed`, 40 replays differed; `to_a_machine_for_good_that_reaches_survivors_…` now guards that.

The rules for the last halts were attacked with 5,500 drawn seeds and 768 aimed ones, on 3 to 7 machines with and without zones, each with and without them. No job halted, went back or failed only with them.
One, seed 3896, took over 20 s longer.
