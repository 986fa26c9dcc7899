# The cluster log never forks: every coordinator answers, or is declared destroyed (R10, S5, R6)

**The problem.** Three open bugs had one cause: some machines went on while others, unheard, knew more.
An old disk made a majority with a seat that had been off ([R10](bugs/r10-answers-from-an-old-disk.md)). And `rebuild` on the far side of a cut superseded
the side that ran the job ([S5](bugs/s5-copies-of-another-history.md), [R6](bugs/r6-spliced-output.md)).

**The rule** (`protocol/src/resumption.rs`). Once no majority lives, a restarted seat votes, and `rebuild` acts, only when every seat has answered or the user has declared it destroyed.
An answer brings that seat's decrees, which may name further seats to wait for. Seats that were only paused or cut off keep their votes, as before.

## Why no fewer will do

Take seats A to E, and two runs.

1. All five lose power at time t. A is destroyed. B to E return with their own disks.
2. D and E lose power at t. A, B and C are a majority and must go on: they save a checkpoint and publish output. Then they lose power.
   B and C return with their disks of time t, D and E with their own, and A is slow to boot.

B to E have the same bytes and hear the same in both. Whatever they do in the first they do in the second, where going on forks the log, although a sound disk has it all.
So no rule both ends the first by itself and is safe in the second. With three seats it takes one old disk. If D and E were cut off instead, and never restarted, the same holds:
so the rule covers every restart without a majority, and not only a total outage.

| Considered | Why not |
| --- | --- |
| Skipping all terms in which an old disk may have voted | It stops a second vote, but run 2 has none. What is forgotten there is entries. |
| Four of five vouch for each other | Safe against one old disk, and forks in run 2. Disks tend to go back together, from one backup. |
| Entering a decree only on all seats | No seat could be lost. Striking D and E off first is itself what B and C forget. |
| A counter outside the disk | `/run` does not outlast a blackout. A TPM or a cloud's store is not everywhere; a site's etcd already is that choice. |

The old behaviour is kept as `agent --trust-disks`, for sites where run 2 cannot happen.

## Hearing everybody is not enough

The first design only waited. But with all three back, the old disk and the seat that was off can still elect one of themselves, and overwrite the third's log.
The audit would notice only if the third's copy of the ledger had the entry, and that is written a second late.

So each answer says where the seat's Raft log ends, read from etcd's write-ahead log (`coordinators/src/seat/wal.rs`). Seats with the longest start at once. Of the others at most a minority runs,
counting first those that never stopped. Every majority then has a longest log in it, and Raft elects nobody whose log is shorter than a voter's.
The rest join as learners. They start 2 s apart, longest first, and only while there is no majority. That also covers the moments in which etcd has fewer voters than the ledger has seats,
though there only by timing, with the audit behind it. A unit test tries every case of up to five seats and three lengths.

Keeping the shorter logs from standing for election, by a long timeout, was dropped: etcd reads that only at its start, so seats that never stopped would have to be restarted.

## Whose logs count, and of how many voters

Three of 597,000 fresh seeds elected a short log, and so did 983032698 with `--stores`.

**970324743, 970588745.** The seats were emptied and then restored, so their logs came back under new disk ids. An answer ended the wait for a seat by its disk *or* by its name and address,
but its log was compared only if the disk matched. So each old seat overlooked the others, and took the first turn. Now one test of identity serves both, and the longest log is sought among all answers.

Reading on showed two ways in which only the 2 s between turns kept a short log from being elected. The simulator has one set of voters for all disks, so it can show neither fully.

- *An old log has the voters of its own time.* Two disks from a pool of three are its majority, though a minority of today's five. So the agent reads the voters from the write-ahead log too,
  taking the fewest where a change is not known to be committed. A shorter log starts only if all the shorter ones that may run are fewer than its own quorum.
- *A seat that the roster has dropped* is still a voter to an old log, and nobody waits for it. With a shorter log it now never starts. It may never have stopped, so
  it counts as running until it answers otherwise. An agent knows such seats from the copy of the cluster log that its disk had.

The delay stays, so that old disks mostly join as learners, but the rule holds without it.

**970472514** has a site's etcd that went back. A machine that had heard of the founding, and never joined, stood in first. Witnesses seek out members, so none told it of more.
Now a machine that is no member in its own copy stands in only once every member has answered. To ask that of members too would end standing in, which is for lost seats:
so there a witness still has 3 s to be heard, as `docs/coordinators.md` says.

| Considered | Why not |
| --- | --- |
| Each answer carries its quorum | Some shorter seats could then start where now none does. It changes what agents send, and so the format. |
| The longest log founds a cluster of one, and all others join as learners | Seats that never stopped would first have to give up their votes, or the log forks. That is `rebuild`. |

**Cost,** in the same 40,000 seeds of `--stores`: one failure before and none after. Cold starts that resume with the whole log fell from 10,371 to 10,178, and rebuildings of lost coordinators rose from 3,208 to 3,545.
Rebuildings that lack the last second's entries rose from 1,340 to 1,394. That was measured before a seat asked the dropped ones directly.

**Left to the audit,** by reading: a seat that never stopped does not check its quorum, which matters only if that is smaller than the quorum of each shorter log that starts beside it.
And the disk's copy of the cluster log may be a second older than its Raft log, and so lack a seat that was dropped later.

## `rebuild`

To ask that most seats be declared is too little and too much: an undeclared silent one may have the last entries, and a blackout that destroys one seat needs a way on too.
So it asks for exactly the silent ones. If most still have logs, they resume in the same era, which keeps the last second's entries.
Otherwise every agent that answered wipes its seat before the new era is founded. Each old seat is then wiped or declared, so the old era has no majority even if it never hears of the new.

## What is left, and why no system could do better

- **Every disk that had an entry goes back,** or every seat of some earlier time returns to that time while the later ones are unheard. Those seats are then, byte for byte, a whole pool after a blackout at that time, which must resume.
- **A false declaration.** To the machines that answer, a destroyed majority and one behind a cut look alike; that is why the user is asked. To that majority, the rest look lost, and it must go on.
  Both then run. Output that one side has published from a clock reading cannot be recalled, nor continued by the other. When they meet, the old side ends its ranks.

## Cost

A blackout, or a restart of most seats, in which one seat is destroyed now waits for the user.
A running pool pays nothing. Without a majority each seat asks the others twice a second.

## Tests

The simulator's `check_election` objects if a log is elected while a known seat has a longer one, on or off. Such runs used to end unjudged, as "the witness comes late".
On real processes: `tests/bugs/run.py R10 S5 R6 L114`, and `after_a_blackout_the_seats_name_…`.

## Attacked

**Two rebuildings forked the pool, although every declaration was true.** The founder of a new era need not have been a seat, so a second `rebuild` behind a cut did not miss it.
With five seats destroyed and two other machines cut apart, each began its own era 2 (`second-rebuild-forks.py`).
A rebuilding retires every living seat before it founds, so a seat that still has its log shows that none has got that far. Without such a seat, `rebuild` now needs every machine's answer or name,
and it founds on a machine that has never joined only if that one knows more. Asking for every machine always was rejected: users would learn to declare machines that are merely off.

That leaves a third limit. If all the old machines that followed the first rebuilding are destroyed, and newcomers carry it on behind a cut, the rest hear exactly what they would if it had died with those machines.

**S840:** a dead link between two seats kept both from voting (`dead-link-after-blackout.py`). Agents now pass on the answers that they have had from seats themselves, with their ages.
Such an answer counts under the same conditions as its bearer's, and only if it is later than the hearer's start and last news of a majority.
Still open (`dead-link-between-unequal-logs.py`, expected to fail): the shorter logs that may start are chosen without regard to links, so the longest may be unable to reach one. All seats must choose alike, and they do not see links alike.

The argument above holds. `docs/promises.md` said that the wait begins once *most* seats have restarted, but one is enough if two of five have just been destroyed. It also lacked the return to an earlier roster.
The launcher now repeats whom the seats await.

These held on real processes, with the right bytes: eight seats of a pool of three destroyed and refilled in turn, with a blackout just after every second, which needed nobody;
and a blackout as the founder began its era, after which `rebuild` refused without that machine and went on with it.

By reading, and not run: if etcd still counts a voter that the roster has dropped, the seats that are let start may be too few for it. The pool then stays paused until `rebuild`, which begins an era after 30 s.

**Unexplained.** `rebuild-wipes-copies.py`, whose declaration is false, failed in one of eight runs on a busy machine: the three machines returned with no checkpoint in `parcels/`, and the job waited for copies.
That run's disks were not kept. Runs that pass also move files to `set-aside/`, so the guess is that the old majority had changed every copy in its own history. A longer cut, of up to 25 s, did not bring it back.
