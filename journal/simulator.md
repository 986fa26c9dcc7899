# The simulator

The protocol was written in one piece and had never run. Its races need three or four coincidences, which tests with
real processes meet once in weeks. `crates/sim` drives the same `Machine` and `Launcher` through a fake clock, links,
ledger, disks and ranks, at about 7 ms of a core for a run of 17 simulated seconds.

    make simulate SEEDS=100000
    cargo run --profile simulate -p holdfast-sim -- trace SEED
    cargo run --profile simulate -p holdfast-sim -- attrition MACHINES LOSSES
    cargo run --profile simulate -p holdfast-sim -- waves MACHINES LOSSES

A seed reproduces its run on one commit. Any change to what the protocol sends changes every run, so a bug that a seed
has found is kept as a script in `tests/simulator/races.rs`, or left to the 10,000 seeds, and never as a seed.

## Choices

- **What is the right output of a program that reads clocks and polls?** Any that a run without failures could give.
  Each toy rank remembers the outcomes that it saw. When a job completes, the program is run again on plain queues with
  the outcomes of the last processes, and must print the bytes that were published.
- **Faults are aimed.** Half of them wait for a mark, such as the third seal to be sent, and may strike the machine that
  reached it. Each seed uses one to five of the kinds of fault, so that rare mixtures get their turn.
- **Bugs are planted by tampering with frames**, not by hooks. The protocol has only `mark("…")`, which other builds
  compile away. The test of 10,000 seeds reads the names from the source and demands that each is reached; three are too
  rare for that, and are listed.
- **A job may fail only for a reason.** It is excused only if a disk came to harm and a rank that it names has no current
  copy left. This checker found more than the six promises together.

| Planted bug | Seeds of 2,000 that caught it | By |
| --- | --- | --- |
| trimming on delivery | 625 | liveness, assertions |
| no fence | 24 | promise 4, assertions |
| no duplicate suppression | 507 | promises 2 and 1, liveness, assertions |
| a checkpoint without its owed log | 160 | liveness |
| no gate for outcomes | 1 | liveness |
| saved before the holders answer | 1,190 | promise 3, liveness |
| no pause without a majority | 137 | promise 5 |
| an old disk passes for current | 1 | promise 3 (promise 6 in its script) |

One in 2,000 for the gate showed a hole in the mix: a machine that died did so for all of its peers at once. `Fade`, in
which it first loses only some links, was added after these counts. Each bug has a script that catches it.

## Bugs found in the protocol

Of the first 20,000 seeds, 258 failed.

Revival, where most were:

1. A holder that lost power before its first write made no claim, so a job was given up with all of its disks sound.
2. Roll calls went on while a rank was lost or stranded, and called outcomes durable that were on no disk, or on only
   some. Now none is held until every rank's outcomes are agreed on.
3. A new holder claimed a journal whole below stamp 0 until the next roll call, and was taken for an old disk.
4. A disk one generation old passed for current, and a rank went back past its saved checkpoint. Manifests now carry
   their generation.
5. The same for checkpoints saved alone, of which the ledger knew nothing. These now cost a decree.
6. A rank that outlived both holders had its checkpoint on the old ones and its journal on the new, and was given up
   after nothing worse than pauses. Holders that are not ready now testify, and lend their journals.
7. **Wrong output.** With only old disks left and a launcher that had attached since, a job completed with bytes that
   no run could give. The launcher now notes what its output has relied on, and stops the job if a revival cuts below it.
8. That check then showed that journals were cut at the *least* that any disk had, which could be below published
   output. They are cut at the most that every rank has.
9. A holder's records were read past a gap, and its journal claimed to be whole.
10. By reading, not by a seed: a second power cut before a revival's cut was on disk could bring discarded outcomes back.

Elsewhere:

11. A seat that woke from a pause believed in its majority, and ran ranks for another 8 s.
12. A ping that a cut had held up made old news of a majority fresh, and the launcher said "resumed". Only an answer
    counts now, from the time of its question.
13. A machine waited for ever for an acknowledgement of outcomes from one that had ceased to be a holder and then left.
14. A drained machine's `Left` could follow a late move to it, which rolled a survivor back.
15. When the last seat that was not draining was lost, there were no seats, and nobody could join.
16. A job that had run failed with "no machine can run the program" when its fit machines were lost. It now waits.
17. A full disk was excused from roll calls even when it was a rank's only holder.
18. A rank's last current copy could be struck off in favour of one on a full disk.
19. A seat whose clock jumped gave a job up at once.
20. By reading: a rank did not vouch for its choices before a snapshot, so a replay from an earlier checkpoint could
    record others than those in a later one that a holder kept.

## Where the checkers were wrong

Each of these made a checker accept something that it had refused, so each deserves a second look.

- Promise 5 was demanded of jobs that had ended, and of launchers younger than 15 s. It also gave a machine no time
  after waking (it has 5 ms now), and a returning majority none to count the machines (it has the usual 15 s).
- A machine that a newcomer at its address displaces has been declared lost, so its ranks are no survivors.
- A holder that keeps a checkpoint of an earlier epoch that had come *further* counted as a copy of the saved one. This has been
  withdrawn: see seed 589087 below.
- A copy is not current if its holder was given up, or its disk was full, while the rank went on. A job that is revived
  from old or damaged disks alone may fail afterwards; it may never complete with other bytes.
- A job may fail if its pool has no machine that can run it, and it never ran.

### The second look

Somebody who wrote neither the protocol nor the simulator read each of these against `crates/sim/src/check` and the requirements.
None touches the checkers of promises 1, 2 and 4, so none can hide wrong bytes in a job that completes.

| Relaxation | Justified? |
| --- | --- |
| No pause is demanded of a job that has ended, or of a launcher younger than 15 s | Yes. The second excuses only the saying; the ranks must still stand still. |
| 5 ms after waking | Yes. Nothing can stop a rank before its agent has run. |
| 15 s for a returning majority | Yes, since only a majority can count the machines. But the time starts afresh at *each* return, even if the job was paused already. So a job below its minimum may run for 15 s after each, unseen. The 15 s are the checker's own; the requirements name no bound. |
| A displaced machine's ranks are no survivors | Yes. A survivor is a rank that the pool has not declared lost. |
| A further checkpoint of an earlier epoch counts as a copy | Yes for what promise 3 protects: two other disks are still demanded, and any restart below the saved progress still fails. Literally, though, `saved` may name a holder that has a later state and not that checkpoint. That this state belongs to the same history is checked only through the final output. |
| A copy is not current if its holder was given up, or its disk was full | Yes: going on from it could contradict published output. It is an excuse only if some disk was also harmed. But that may be *any* disk at any time, a drained machine's included, and which holders are ready is taken from the protocol's own state. |
| A job revived from harmed disks may fail afterwards | Yes in principle, but **wider than it need be**: such a job is excused whatever reason it gives, and however much later. It should have to give the reason that its output was cut, or that its copies are gone. |
| A job that never ran may fail if no machine can run it | Yes. All three conditions are checked, the reason included. |

Three allowances have been narrowed since. A returning majority gets 10 s, and only if the ledger does not already show too
few machines. A job that is revived from harmed disks may fail only because they were too old. And survivors may go back
only if an agent has died and the job has recorded something, and only with a warning (`rescue.md`).

### The third look

Later changes to tests and checkers, read by somebody who had made none of them.

| Change | Verdict |
| --- | --- |
| The simulated user consents to a rollback (9c56878) | Stricter here: consent comes on top of the old conditions. The user in `tests/independent` consented to any halt, which was too lax. A needless halt that ends by itself is seen only by the scripts that forbid one. |
| A job that had to stop must now complete (5c3fefe); a killed etcd must keep its member (f3d70e4) | Stricter. But the script with the cut at 10.1 s was not wrong, and has been put back. |
| Two scripts for stand-ins were removed (001171c) | They do not guard the fixes that they were named for, but check every promise under faults of their own. Put back under honest names. |
| A run ends unjudged when the ledger is gone or undetectably short (dcd3201) | Justified, since docs/coordinators.md promises nothing there. Two of the excuses trusted what agents remembered, and now ask their disks too. They are wide: 4,000 seeds of `--stores` were excused 1,692 times. |
| The time to pause runs from a loss, not from a suspension that it overlaps (563dc30) | The checker was wrong. The job gets the 15 s that any loss gets, and no more. |
| The system test of halting has another program (134e055) | The old one demanded a halt where a rescue was right. The assertions are as strict, but going back by consent is now tested there with clock readings alone, and no wildcards. |

The checker of *saved* counted copies and never read the holders' names. So it missed that a commit which lends a rank to its own
holder named the replacement, which had nothing yet. It reads them now: before the fix, 58 of 300 seeds of `--uneven` failed.

## Results

| Run | Commit | Result |
| --- | --- | --- |
| Seeds 0 to 724,999: 3,349 simulated hours | c4c5fcb | None failed, and every mark was reached, the rarest in 49 seeds. Stopped for time, short of 1,000,000. It precedes the fix of bug 18, which an earlier commit's seeds had found. |
| The model: 3 messages, 2 losses at each end | | 2,180,661 states, none bad. It fails without any one of its six rules. |
| 256 machines, 2,048 ranks, 40 losses, one in 15 s | about c01a467 | Completed with no promise broken, in 766 simulated seconds and 11 minutes of a core. |
| 8 machines, 64 ranks, 200 losses, one in 5 s | about c01a467 | Completed with no promise broken. |
| 2,000 machines, 16,000 ranks, 4 losses | about c01a467 | **Not finished** after 26 minutes of a core and 9 GB. No checker had objected; how far it had come is not known. |
| 12 machines, 96 ranks, 3,600 losses | about c01a467 | **Not finished** after 26 minutes of a core. Likewise. |

The nodes of a large pool have since come to share one fold. [scale.md](scale.md) has the runs with that.

## A million seeds

Seeds 0 to 999,999 at 3da0137: 4,636 simulated hours and 7.0 billion events, in about ten minutes on 16 cores. Every mark
was reached, the rarest in 42 seeds. **Four seeds failed.** None published wrong bytes. Each is now a script in
`races.rs`.

| Seed | Breaks | What the trace shows | State |
| --- | --- | --- | --- |
| 196726 | Promise 5, the saying | A launcher that had been cut off says "resumed" as soon as it hears of a majority, although the pool is below the job's minimum. | Fixed by cfe6e3c: its script fails under 12 of 40 timings without that |
| 471917 | Promise 5, the saying | One of four machines dies and is given up only 6.7 s later. The majority goes 0.2 s after that, and 15 s after the first loss the launcher has said nothing. | Fixed: a seat vouches for no moment after its oldest overdue verdict. The script failed under 22 of 40 timings, but only once the checker looked more often than each second |
| 507131 | Liveness | In a pool of two, both draining, a rank's sound holder is struck off in favour of one whose disk has been full. Both restart with their disks, and the job is given up. Bug 18 is therefore not wholly fixed. | Fixed: a holder with room stays while it drains, and a full one must write before it replaces another. The script failed under 28 of 40 timings |
| 589087 | Promise 3 | Under `--protect global`, after a power cut, a holder acknowledges a checkpoint but keeps one of an earlier epoch whose *journal* is further on. It must, since it has dropped the outcomes between the two. | Fixed: a restored rank saves nothing until it has replayed its journal, and a holder refuses a checkpoint whose outcomes it lacks. The checker now demands the very checkpoint. 16 of 400 timings of its script failed before. |

Later runs of the same million, each about two minutes on 70 one-core machines. None of the failures published wrong bytes.

| Commit | Failed | Why |
| --- | --- | --- |
| 77b7b78 | 3 | Two late pauses, mended by 91a1a8d. And a checker that did not know of outcomes which had only been rumours (1bedaa1). |
| 1bedaa1 | 0 | |
| a08ab31, with four more kinds of fault | 2 | The simulator itself dropped packets in the middle of a link (5272108). One machine's 14,286 seeds were lost with it. |
| 5ba03a6 | **0** | 5,932 simulated hours and 8.5 billion events. 98 marks were reached, the rarest in 41 seeds. |
| ff7d25f | **0** | |
| 179d076, with cold starts, emptied pools and a site's etcd | **0** | |

At 5272108 all five fuzz targets ran for ten minutes each with no crash: 31 million inputs for images, 8.9 million for messages,
1.3 million for ports, 294,000 for framing and 98,000 for TLS records. They did so again at 179d076.

## Whole copysets, and stricter checkers

The next 100,000 seeds, with bursts aimed at copysets and the narrowed checkers, failed six times. None published wrong bytes.

- Two jobs on old disks were rightly stopped, but blamed the program.
- A majority returned and let in a newcomer before it had noticed a death, so a job below its minimum resumed. After an
  outage a seat now gives accusations 3.6 s to arrive, which is also what resuming costs. The script for this found that an
  accusation read on waking was dated into the future by the length of the sleep.
- A machine that had just booted vouched for a majority that it had never heard of.
- A launcher that was still attaching said "resumed" of a paused job.

Later ones found the same resumption without any outage, so a job that was below its minimum now waits those 3.6 s too;
a revival that believed a journal which was not on disk yet; and one that went on from a stale holder (`rescue.md`).

| Fresh seeds | Commit | Failed |
| --- | --- | --- |
| 100,000 | dec15e6 | 4 |
| 100,000 | e1695a1 | 0 |
| 200,000 | 603e756 | 2, one with wrong messages (`rescue.md`) |
| 150,000 | 557bb10 | 1: an inquest took back a batch of a rank that had moved on, and so spoilt its copies |
| 150,000 | d985492 | 1: a reinstated holder's disk looked old (below) |
| 250,000 | 0851107 | 1: a machine that was unfit made a rank's returning holders look stale |
| 150,000 | 1b7b9f4 | 0 |

The fixes for 557bb10 and 0851107, and that for a rank which was lost before it started, were seen to cure their seeds but
have no script.

### A reinstated holder's disk

Seed 2008613 at d985492. A holder that comes back alive is reinstated for what is in its memory, but its disk learnt that the
journal was whole only from a roll call, and none is held while any rank is stranded. It restarted first, so its disk looked
old; the other holder's was damaged, and the job was given up. A holder now writes that down as soon as it is reinstated, as a
new holder does when it is sent a whole journal. That claims no more than restoring the rank from it does. Applied to d985492,
this cures the seed. The script in `rescues.rs` failed under 37 of 60 timings without it.

That left a gap: a holder that lost power between the decree and that write still lost the job. The script showed it with a
delay of 60 ms, and **was changed to 100 ms so that it passed, which was wrong.** It now runs at 0, 60 and 100 ms, and the
system has been changed in two ways:

- A holder that learns that it was given up writes its journals as whole up to their ranks' last failure, and joins again only
  when that write is answered. So the write comes before the decree.
- The ledger knows since when a rank has not run. A journal that is whole up to then lacks nothing, however many roll calls its
  disk has missed. This is not granted if outcomes that it may depend on have been discarded since. An old disk gains nothing,
  since it cannot claim that stamp.

| Jobs lost in 60 timings, if the holder restarts after | 0 ms | 60 ms | 100 ms |
| --- | --- | --- | --- |
| 831c16c | 60 | 1 | 0 |
| Now | 0 | 0 | 0 |

Two cases were left, by reading. A holder whose disk was full, or took over 5 s, joined without that write. And one that an
*inquest* reinstates wrote only after the decree, which alone says what counts. Scripts show both. In most of them the disk does
not merely look old: it lacks the last outcomes, which the other holder had written and output has relied on.

| Option | Verdict |
| --- | --- |
| Reinstate only once the write is done | A job that the holder's memory could save is lost if the disk stays full. |
| The ledger notes where the journal ended, and credits a disk that has come so far | Helps only if the disk merely looks old. |
| **The ledger keeps the outcomes that are not known to be on the disk** | One more decree before a reinstatement. Chosen. |

Such a *deposit* (`pool/deposits.rs`) says what all of a rank's outcomes are between two stamps. That is true whoever reads it,
so it completes any disk that is whole up to the first, and does nothing for an older one. The wait before joining has gone.

| Jobs lost in 60 timings | Full disk | Stalled disk | After an inquest |
| --- | --- | --- | --- |
| 1e3dc82 | 6 | at least 6 | at least 54 |
| Now | 0 | 0 | 0 |

The third script took five tries to reach its case, since any batch that the holder has missed rules it out, even an empty one,
and so does striking it off. A deposit has at most 1 MiB, which a site's etcd accepts. A holder that loses power *before* it is taken back still has only its disk.

## A second million

Seeds 5,000,000 to 5,999,999 at 831c16c had exactly two failures, the first two below. The others came from 600,000 more seeds,
with the first fixes, and fail at 831c16c too. None published wrong bytes, and all four pass now.

| Seed | Breaks | What was wrong | Guard |
| --- | --- | --- | --- |
| 5421261 | Promise 3: survivors went back although no agent had died | A rank crashed without holders. Its machine remembered the journal, was given up and came back with no part in the job, so the rescue never asked it. A post now knows where it crashed, and that machine is waited for and heard. | A script in `rescues.rs`. The first failed under only 1 of 60 timings without the fix, and later under none: its rank stood waiting, so the new holders lacked nothing. One that crashes the head of a pipeline fails under 16 of 60 |
| 5549235 | Promise 5, the saying | A seat's only accuser died before the verdict. The case expired, and the seat vouched for a majority until it noticed that it had none. An unanswered case now counts as undecided for 3 s more. | A script in `races.rs`: 19 of 40 before |
| 6059565, 6176002 | Promise 3, the telling | In the first, a rank moved while its job stood still, and `moved` was told only after the rollback's warning, so its `restored` had no explanation. Such moves are now told first. That cures the second too, whose trace was not read. | A unit test in `news.rs`, not seen to fail |

The fix for 5549235 cured its seed, but its script still failed under 14 of 40 timings: a seat also vouched while its *own*
accusation waited for another to judge it. It no longer does, for up to 15 s.

| Code | Seeds | Failed |
| --- | --- | --- |
| All fixes but that last | 0 to 9,999; 196,000 fresh; 10,000 fresh with `--chatty` | 0 |
| All fixes | 0 to 9,999; 7,500,000 to 7,509,999 | 0 |

## Stalled disks, archives and blackouts

The mix has since gained stalled disks, power cuts to holders as they are taken back, archives (`archive.md`) and machines that are
short of memory. `--blackout` draws only power cuts to a whole copyset, with other faults around them (`rescue.md`).

| Fresh seeds | Commit | Failed |
| --- | --- | --- |
| 100,000 | ddbcc65 | 0 |
| 20,000 with `--blackout` | 56cb4ab | 0 |

## Which faults are in the mix

Every case that the pool must survive, with the simulator's fault and the tests of real processes. Those run the solver and compare its
output with stock MPICH's, except where marked †.

| Case | In the simulator | With real processes |
| --- | --- | --- |
| Machines join and take ranks; live ranks move | `Join` | `machines_that_join_take_ranks_from_crowded_ones` |
| Drain and SIGTERM; 256 MB within 10 s | `Drain`. Sizes and signals are not simulated | `a_drained_machine_can_vanish_without_a_replay`, `sigterm_drains_a_machine_and_ends_its_agent`, `all_five_seats_drain_at_once_…`, `a_machine_with_256_mb_of_state_…` |
| Spares | `Destroy`, with more slots than ranks | `a_spare_takes_over_from_a_destroyed_machine` |
| Shrinking and growing back | `Drain`, `Destroy`, `Join`. Speed is not simulated | `a_job_shrinks_to_half_its_machines_and_grows_back` |
| Memory and neighbours | `cramped`; no checker looks at neighbours | `neighbours_stay_together_and_a_machine_without_memory_is_given_no_ranks` |
| Two jobs | One seed in six | `jobs_share_a_pool_through_a_loss_and_one_anothers_end` |
| Too few machines | `min_machines`, with any loss | `below_its_minimum_of_machines_a_job_waits_for_a_newcomer` |
| No majority | `PauseSeats`, `Isolate` | `with_most_coordinators_cut_off_nothing_is_remapped`, `ranks_stand_still_while_most_of_etcd_hangs` |
| Most seats gone, and rebuilt | `DestroySeats` | `with_most_seats_gone_for_good_one_command_lets_the_job_go_on` |
| Old coordinators that go on | `Fork`. Their ranks stand still, no launcher follows them, and their patrol is imitated | `an_old_majority_that_wakes_after_a_rebuilding_…` |
| Lost seats are refilled | `Destroy`, `Join` | `a_job_outlives_every_founding_machine`, `the_etcd_leader_is_destroyed_and_its_seat_refilled` |
| A seat returns with an old or empty disk | `Restart`. That it has no vote is assumed of etcd's seats | `seats_return_with_an_old_and_an_empty_disk_and_then_carry_the_majority` |
| A cold start from old disks | `ColdStart` | `a_job_waits_out_a_cold_start_from_old_seats_that_never_knew_the_witness` |
| The witness comes late | `ForgottenDecrees`. Only its survey crosses | `a_machine_that_knew_better_but_is_heard_too_late_…` † (jobs before and after) |
| An emptied pool | `EmptyPool`, of all disks or the seats' | `emptied_seats_are_found_by_a_survivor_…`; `an_emptied_pool_never_quietly_becomes_a_second_pool` † (no job can outlive it) |
| A lost launcher | `ReplaceLauncher` | `attach_goes_on_where_each_killed_launcher_stopped` |
| A site's own etcd | `Store::Site`, with `StoreOutage`, `DestroySeats` and all the rest | `a_job_waits_out_an_outage_of_a_sites_etcd_and_then_the_loss_of_every_seat` |
| Copysets across zones; repair | `zones`, `Destroy`; no checker looks at zones | `copies_lie_in_other_zones_…`, `lost_copies_are_made_again_…` |
| Corrupt, truncated and stale copies | `Corrupt`, `Restart` with an old disk | `a_corrupt_copy_is_passed_over`, `a_truncated_copy_…`, `a_stale_copy_…` |
| A full disk | `FillDisk`, `StallDisk` | `a_holder_with_a_full_disk_is_relieved` |
| A power cut to the pool | `PowerCut` | `after_a_power_cut_to_the_whole_pool_the_job_goes_on` |
| An owner and both holders | `Burst`, `--blackout` | `losing_an_owner_and_both_holders_stops_the_job_and_names_the_ranks` |
| Archives | `archived`, with `Cancel` or a wiped copyset | `system/archive.rs` |
| Two-way, one-way and partial cuts; flapping | `Isolate`, `CutLink`, `Fade`, `Flap` | `system/networks.rs` |
| Loss | `Lossy` stalls both ways until a redial. Resending is the links', on sockets, so it is assumed | `a_link_loses_one_packet_in_fifty` |
| Delay, a slow machine, clock jumps | `Slow`, `Pause`, `ClockJump` | `system/clocks.rs`, `a_short_cut_heals_and_loses_no_message`; steady delay only in the links' own tests † |
| A peer without the secret, or with a wrong one | `Meddle`, in part: the real signatures and TLS, but not the port's own order of steps, which is tied to a poller | `a_stranger_can_neither_command_nor_join_a_pool_…`; `etcds_ports_do_nothing_without_the_secret` † |
| Tampered and replayed bytes | `Meddle`, through the real records | Only in the links' own tests †: `a_bit_that_flips_on_the_wire_is_noticed`, `no_record_is_delivered_after_one_that_was_changed_…` |
| Garbage; sizes from the network | `Stranger`. Whoever has the secret and names this pool may propose decrees, by design | `garbage_to_every_port_changes_nothing` |
| Unencrypted bulk data | **No**: parcels do not travel as bytes | `a_job_whose_checkpoints_travel_unencrypted_survives_a_loss` |
| Loopback alone without a secret; the modes of files; paths | **No**: there are no sockets or files, so a model would only agree with itself | `without_a_secret_an_agent_listens_on_loopback_alone` †, `…_other_users_cannot_read_its_disks` |

`Lossy`, `Stranger`, `Fork` and `ForgottenDecrees` each have a planted bug, and the protocol itself was also broken by hand:

| Rule removed | Seeds of 600 that failed |
| --- | --- |
| A proposed founding is ignored | 30 |
| Packets of other pools and eras are fenced | 26 |
| A transfer of decrees repeats the asker's last three | 8 |
| A later era supersedes an earlier one | 12 |

### Cold starts, emptied pools and a site's etcd

These were left out while the agent, the commands and etcd's client decided them. The decisions are now `protocol/src/seating.rs`
and `survey.rs`. In one seed of twelve, and in all with `--stores`, agents keep the ledger on their disks and are driven through
that code, and so is the operator. The log itself is still a model, in which all seats that restart together read before any writes.

Such a run ends early if no copy of the ledger is left, or if decrees are lost undetectably (`docs/coordinators.md`). That is
granted only if no restarting seat has heard of more, and no machine whose disk had more has been on for 2 s without a cut or
pause; or if a rebuilding began from the most that any machine had. Of 15,000 such seeds 2,559 ended on an undetectable
loss. **What the pool does after one is not checked**, except by `ForgottenDecrees`.

They found these, none with wrong bytes:

1. Emptied machines that were started with only each other's addresses never found the pool again. Likewise, as reading had suggested, old seats never heard of
   a witness that had joined after their disks were written. A machine that knows more now has the other ask it.
2. A search at random missed a witness that had been on for 2.7 s. A machine now asks the members all at once before it resumes.
3. At a site's etcd, seats that all refused connections were never given up: each refusal restarted the count of their silence.
4. Stand-ins vouched for a majority while dead seats were still members, so a job ran below its minimum.
5. So did one that had not joined yet, and one that had just been given a seat (seed 31056455, the one failure of 100,000 fresh
   seeds at 001171c).
6. With only a draining stand-in left there were no seats, and nobody could join.
7. A stand-in that lost its own seat never stood in again.

Of these, 2, 3, 5 and 7 were seen to cure their seeds but have no script; those written for 3 and 5 passed without the fix.
With all mended, none of another 100,000 fresh seeds failed, and 0 of 20,000 with `--stores`.

| Rule removed | Seeds of 2,000 that failed |
| --- | --- |
| A log that is shorter than what is known is refused | 129, with `--stores` |
| An agent asks around before it restarts a seat | 384 |
| A witness makes itself known | 15 |
| An agent that knows a pool founds no other | 340 |
| An agent that knows none opens no ledger | 85 |
| Any machine stands in at a site's etcd | 316 |
| `rebuild` chooses who knows most; `init` asks every agent | 0, since gossip has levelled them by then. A unit test fails |
| A hello's signature is checked | 27, of the ordinary mix |
| It covers the port's nonce | 11 |
| The keys of TLS come from the secret | 15 |
| Records are numbered | 32 |
| A record's tag is checked | 39 |

The second and sixth at first failed none: the excuse covered a seat that had not waited, and the operator rebuilt what needed no rebuilding.

### Seed 820058, and the million after it

At 76fec28 a stand-in that reached a site's etcd vouched for that one moment, before its first tick could mark anything as undecided.
The launcher said "resumed" for 6.4 s below the job's minimum. This was the third such hole, so the rule is now general (8f5f3c6): whoever
begins to serve vouches for nothing until each machine that it watches has answered afresh, been given up, or been silent for 15 s.
A script of that shape (`stores.rs`) failed under 2 of its 40 timings before, and under none after.

| Code | Seeds | Failed |
| --- | --- | --- |
| f3dd01e, before the fix | 0 to 99,999; 20,000 `--stores`; 5,000 each `--chatty` and `--blackout`; 2,000 `--uneven` | 0 |
| A first form of the fix | 0 to 319,999; 10,000 `--stores` | 0 |
| 8f5f3c6 | 320,000 to 459,999; 820058; the 77,982 of the first million that have a store | 0 |
| 4e7613d | 460,000 to 999,999; 40,000 `--stores` | 0 |

Those rows are of different commits, and do not add up to a million on one.

The first form also pinged every neighbour at once, to save up to a second. That changed every run, and
`a_rescue_that_lacks_what_survivors_depend_on_is_caught` then missed its planted `NoUntold`. The pings were dropped and the test was left
as it is, but **it passes by luck**: its scenarios catch that bug in 11 of 1,200 runs without the pings and the fix, and in 9 with them, and it
makes 60. Other budgets, clock rates and moments did no better than 2 of 24. It needed a scenario that is aimed.
Its survivor was meant to be the machine with one rank, but that was one of the struck holders; the true survivor overflowed its own share of piggybacks, and so needed no telling. Striking the other three,
with their disks stalled first, caught the bug in 59 runs of 60. Synced determinants then changed what overflows, and brought a scenario of their own, which catches it in 7 of 60.

## A million with the checker of promise 7

Runs of 320,000 seeds found these, which 10,000 had not:

| Seed | What | Mended by |
| --- | --- | --- |
| 45833 | **Wrong bytes.** A job that came back from disks older than its output archived a set before its launcher could end it. A restart from that set took other bytes for duplicates. | No set is begun then, and a set fits only if no rollback has come since its cut. |
| 55647 | A rescue that waited for one stalled disk was given up as stuck. | Its clock stops meanwhile. |
| 55729 | A newcomer that could send but not hear asked to join for ever, and that counted as a sign of life. | It no longer does. |
| 53380 | A machine [cached messages](message-cache.md) with itself. | It no longer does. |

**At 6f4f367, 33 of seeds 0 to 999,999 still fail.** None gives other bytes or passes a fence.

| Seeds | What | As far as is known |
| --- | --- | --- |
| 21, such as 17862, 432076 and 776860 | No progress for 30 s while `status` says `running`. | Most have drains or dead links that leave only departed machines with a vote; in many the launcher does say `paused`. In 776860 a deaf coordinator is heard by one other, which keeps it from being given up. |
| 6, such as 101837 and 612237 | A halt, though the lost ranks' machines and holders are back with their disks. | Not explained. `--blackout` seed 1436 was another, and the independent check met one on real processes. |
| 3: 489347, 599501, 679924 | The job waits for copies for good. | In 599501, under `--protect global`, the one replica that a rollback had chosen was destroyed at once, and the other no longer counted. |
| 3: 97476, 543341, 762491 | Survivors go back, under `--go-back`, where the checker sees no need. | Not explained. |

## With own copies

None of 20,000 fresh seeds failed once machines kept [copies of their own ranks](bugs/s11-last-checkpoint.md#the-restart), at about 80 seeds a second on each core. A million have not been run since.

Seed 10389 failed at 15eaddf, and then passed only by its timing. It was [S61](bugs/s61-full-logs-and-a-replay.md).

The planted `NoWriteNumbers` was caught by none of its 60 seeds with own copies. That was chance: of 300 seeds 10 catch it with them, and 5 without. Its test now has 200 with them.

## What it does not show

- etcd is a model: a log that grows while a majority of voters can reach a leader, where an old or empty disk has no
  vote. Runs go on only where rebuilt coordinators continue the whole ledger, and two rebuildings never compete.
- The toy ranks have no synchronous sends, stderr or aborts.
- A newcomer folds the whole ledger, and nothing compacts it. At about 20 decrees a loss, joining gets slower for as long
  as the pool lives.
- Every change of layout breaks off a generation. When losses come faster than ranks catch up, ranks save alone, at a
  decree each: 256 machines with a loss every 15 s committed 19 generations, and made 21,932 such
  decrees, 29 a second.

## With own copies and hinted handoff

At 93699db, 100,000 seeds of `--blackout` pass, and six of seeds 0 to 999,999 fail: five as [H100](bugs/h100-third-image-on-a-lost-machine.md) and one as [H101](bugs/h101-halt-after-pauses-and-a-restart.md).
None had lost a job or published a wrong byte. Both bugs are fixed.

At 0e2e1c3, 100,000 seeds of `--blackout` pass, and two of seeds 0 to 999,999 lose their job: 384903 and 600455. [Both causes](bugs/s380-waiting-rank-with-one-replica.md) are fixed in b761165, at which the whole million pass.

With the fixes of S10, S13 and S520, at 1e97f4a, the million pass again. They do not reach S590, which an aimed scenario found.

## Sizes and rates

A transfer used to take a random time, whatever its size and whatever else was under way. With `Scenario::rates`, each machine's link and disk also carry checkpoints one after another, by their size.
Determinant logs and messages do not queue behind them. Seeds draw no rates, so their runs are unchanged.

24 machines of two ranks and four spares, with links of 3 GB/s and disks of 1 GB/s, syncing their determinants; one seed (`large_ranks.rs`):

| State a machine | Losses | Generations committed | In |
| --- | --- | --- | --- |
| 0.5 GB | one in 70 s | 34 | 394 s |
| 6 GB | one in 70 s | 11 | 519 s |
| 20 GB | none | 5 | 346 s |
| 20 GB | one in 70 s | **0** | 237 s, when the checker of promise 7 stopped it: a recovery had said `running` for 31 s |

Any change of placement broke a generation off, and three images of 20 GB take a disk 60 s. That was [H802](bugs/h802-losses-break-off-every-commit.md).

## With own copies required, and seats that wait

Fresh seeds found three bugs in the protocol. No checker was changed. Each has a test in `found.rs`.

| Seeds | Promise | Cause | Fix |
| --- | --- | --- | --- |
| 930001690 `--blackout`, and 5 of 99 other timings | Saved | A rescue notes where a log ends if its cut leaves that whole, so that a second power cut before the rank starts costs nothing. It asked whether the last stamp was below the cut. For an empty log and a cut at 0 it is not. | An empty log is always left whole. |
| 950076159, 950096254 | Liveness | A pool on one file system enters no disk limits. So a machine that had entered one, and was then the only one left, never lifted it. | It lifts it. |
| 950081945 `--stores`, 950120306 | Returned | Seats with shorter logs may run only as a minority. That was reckoned from four or five seats, of which three had been taken, so two old disks elected. The audit refused their log, but the pool then needed a rebuilding. | Only seats count that are known to be taken, or have a log. |

The simulator has no learners. A real seat that has a log and no vote yet still counts, so in those seconds only the audit stands against old disks.

### A cut just after an arrival

A rank's machine is cut off for 6 s and both holders are destroyed, soon after the rank has come to it. [Last checkpoints](bugs/s11-last-checkpoint.md) were made for such a cut. Without them, of 20 jobs so many are lost:

| Milliseconds after the drain begins, or the loss is entered | 50 | 100 | 200 | 400 | 800 | 1,600 | 3,200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Migrated | 0 | 1 | 5 | 1 | 0 | 0 | 0 |
| Restored, own copy fetched once it is at rest | 20 | 20 | 19 | 19 | 19 | 13 | 0 |
| Restored, own copy fetched at once (chosen) | 20 | 15 | 0 | 0 | 0 | 0 | 0 |

That transfer gives way to others for its first 10 s, as before. What it costs a recovery on a real network has not been measured. After a migration it still waits, since a drain has a deadline.
To start a rank only with its own copy would close nothing: the same faults would then lose a rank that had not started. Writing the fetched image to the disk would shorten the window to one write, and was not built.

### Five fresh seeds

**A false "not deterministic" (970144633, 970356936), fixed.** A receiver keeps no [checksums](replay-checksums.md) from before its sender's checkpoint. This one was megabytes behind that when it moved.
Its snapshot ran the next checksum backwards, though that was of a later segment, and the sender could not match the result. Such a snapshot now has none.
That alone would leave the rest of the stream unchecked, so summing now begins again at the first segment after a gap. This also holds after `restart --unchecked`.

The other three are open. What follows was read from their traces, and not confirmed by a fix.

- **970368246, `Outdated`.** After a cold start, the host and one holder have old disks. The other holder reports the current journal to the global rollback, stalls, and is given up.
  The rollback then goes on from the old disk, and the launcher finds that its output has relied on more, so the job pauses.
  The checker excuses that if no sound holder is live, but it looks before the entry that gives this one up. The rollback could remember what a departed witness has reported, and wait. That changes the fold.
- **970361038 with `--blackout`, a needless halt.** The holders have just borrowed journals for a disk recovery when a survivor's disk fills, which changes the layout. The halt follows 14 ms later. Why no plan is found then is not known.
- **970324743, old disks elect a short log.** One of five seats has just been given up, one is off, and the rest come back with old disks. The three wait for the one that was off.
  But all three start 2 s after it has booted, before it does, where `is_turn_of` should have held one back. Why is not known. They elect 28 entries of 41. Here a witness objects, so the pool stays paused.

## 597,000 fresh seeds

From 970,000,000, just after the renaming: 85% of the usual mix, and the rest `--blackout`, `--stores`, `--chatty`, `--direct` and `--uneven`. Seven failed, and none gave a wrong byte. Five are above, of which two are mended.
The other two have not been traced, and both break "Returned": 970472514 (the coordinators go on from 1 entry, although a machine has more) and 970588745 (as 970324743).
Those two and 970324743 have since been [traced and fixed](no-old-disk-votes.md#whose-logs-count-and-of-how-many-voters).

## 910,000 fresh seeds

At 1c47e1a8, from 1500000000 on, in every mode but `--large`, and 400,000 of them with `--ordered`. Two failed, both by a needless halt ([K120](bugs/k120-two-needless-halts.md)).

## A job that ran twice, and printed once

Seed 981140277 of `--stores` reported wrong bytes at 899256c1. The launcher had published all output and every exit, and was cut off before it could end the job. The pool then came back with old disks only, and ran the job's last part anew, with other clock readings.
Nothing of that was published, so the output was that of the first, whole run. The checker had compared it with the last processes. Where disks were harmed, it now also accepts the run of the processes whose exits were published.
