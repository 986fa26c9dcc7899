# Coordinators

Every recovery starts with one entry in the ledger, and one loss in five that hits a seat hits etcd's leader. So
the questions were how soon appends go on after a silent death, how soon a seat is refilled, and what five seats
cost while nothing happens. Figures are from `cargo bench -p holdfast-coordinators --bench failover`: etcd 3.4.23
on loopback in a 32-core virtual machine that other builds were using, each etcd sharing one core with 16 spinning
threads, beside five threads that write and sync 64 MiB files.

## Timeouts

| Heartbeat / election | Leader's death to next append, median (worst of 15) | Idle, leader / follower | Elections in 200 appends |
| --- | --- | --- | --- |
| 100 / 1000 ms, etcd's default, `GOMAXPROCS=32` | about 1 s (2 s) | 4.2% / 2.9% of a core | 0 |
| **100 / 500 ms, `GOMAXPROCS=1`** | 642 ms (804 ms) | 2.6% / 1.9% | 0 |
| the same without raised priority | 617 ms (902 ms) | 2.9% / 2.1% | 0 |
| 50 / 300 ms, `GOMAXPROCS=1` | 441 ms (529 ms) | 4.1% / 2.8% | 0 |

The faster clock buys 0.2 s on the few losses that hit the leader and costs 1% of a core always, on machines where
the slowest core sets the job's pace. Raised priority (only with the privilege) does not change failover, but a
refill on a crowded core takes about 1 s with it and 4 s without. An append takes 47 ms (worst 113 ms) under that
load, which is the disk. On idle cores one seat grows to five in 0.6 s.

Wrong guess: that idle etcd costs a fraction of a percent. It is 2%, and `--backend-batch-interval=5s` changed
nothing beyond the noise. Seats are best kept on machines without ranks.

## Slow disks stop elections for ever

With every `fdatasync` delayed by 200 ms (strace), failover took 1.5 s. At 450 ms five seats did not all serve
within a minute, and at 1 s the log showed a new term every two seconds and never a leader: a vote costs two syncs
in a row, and the candidate has given up by then. A longer timeout for everyone would slow every ordinary
recovery, so a seat that sees three terms pass while it is not serving restarts its etcd with a 4 s timeout for two
to four minutes (`seat/tempo.rs`). With 1 s syncs, failover then took 17 s and a cold start 49 s.

The first version asked etcd's API for the term and never fired: the API gives the term of the last entry
*applied*. The term is now read from etcd's log.

## The log as keys

- One key whose versions are the entries: a site's compaction would destroy the log.
- A key for each index, written if absent: five seats that report one loss would take five rounds of syncs.
- **A key for each batch, ordered by revision.** No contention, and a write can be repeated without doubling. That
  matters, because etcd drops a write that was forwarded to a dying leader and says so only after 6 s; we send it
  again after 250 ms. The price is that a new seat counts entries from the start, which it has to copy anyway.

## Entries that come late

A leader that has just lost its majority keeps a write in its log, and commits it when the majority returns, perhaps
minutes later. "That machine is silent" is false by then. Leases do not help, as etcd renews them at each election.
So each write follows a linearizable read, which costs a round of heartbeats and no sync. The test for this fails
without the read. What is left is a majority lost between the read and the write, which nobody could tell from an
entry that was committed in time and heard of late.

## Changing the seats

etcd's own check refuses changes for 5 s after each one, so five seats would take 20 s. It is off, and
`seat/plan.rs` asks each member whether it is alive just before a step. Only the agent beside etcd's leader takes
steps: had newcomers added themselves, a seat with an older roster would have removed them again.

etcd knows a member by its address, and a restarted machine has the same one. Each member therefore has a claim, a
key that names the one incarnation that may run it. A newcomer starts only a learner that is claimed for it and has
never run; an agent whose resumed etcd answers a linearizable read is part of the live cluster, and takes over the
claim, so a cold start changes no member at all.

A joining etcd asks every member for its version and waits out each silent one, so the dead are removed first.

## Replacing a lost coordinator sooner

On 135 real machines that took 5.5 s, in which two more losses could cost the majority. A timeline on one host showed 0.4 s of waiting for the dead
member to say that it was alive, and then the start of an etcd, which needs the core. That start comes just when the machine is serving a restore or making
new copies, on a thread for each, and etcd had those threads' priority.

Eight agents were pinned to four cores of a shared host, under `ocean --profile main`, and three coordinators were stopped in turn. Eight spinning processes at
the transfers' priority, on the newcomer's core, stood in for a network that costs processor time.

| From the verdict until the newcomer serves, s | Before | The dead are not waited out, and etcd runs ahead of transfers |
| --- | --- | --- |
| Ranks alone | 0.71, 0.72, 0.80 | 0.40, 0.42, 0.45 |
| With the eight | 1.53, 1.48, 1.65 | 0.46, 0.54, 0.53 |

The 5.5 s did not come about here, so how much of them is gone is not known. A learner that is kept running would take etcd's start out of it altogether,
for 2% of a sixth machine's core. It was not built.

## Rebuilding, and telling ledgers apart

"Gone for good" is the operator's guess. The old majority may wake, give up everyone else within a second, and write a
second continuation of the ledger with the same indices. Options:

- Seal every agent first, then start afresh. It cannot seal those that are asleep, which are the problem.
- Have the rebuilding declare all absent machines lost. Newcomers to the old side have ids that nobody fenced.
- **Name each set of coordinators (an era) in the ledger and in every packet.** View and era then identify a history,
  and one comparison fences old seats, rival rebuildings and a second `init` alike. It costs about 11 bytes a packet.

The fence alone left the old side running as a happy pool of its own, since nobody talks to machines that were given
up. Hence the seats' patrol.

A check on the log's length at a cold start is not enough either: five restarted seats add ten decrees at once,
and a machine that boots a moment later would fold the new decrees on top of the ones that were lost. So every transfer
of decrees repeats the three that the asker has last, and a difference is noticed.

## Draining lost the majority

`drain` first returned when the pool had let the machine go, while etcd still counted its vote. Draining three seats
and switching each off at once lost the majority. A machine now leaves only after etcd has removed it.

## Three defects that the independent check found

- **A rebuilding on a site's etcd refused itself.** Agents hear of a new era from its founder, sooner than etcd does, and
  a site's etcd lets any of them read. One found 0 entries of 83 and stored the verdict "behind" for good. A seat now
  waits if it knows of nothing beyond the founding; one that knows more still refuses. Own seats never had the race, since
  the founder admits them, nor has the simulator, which seeds an era in one step.
- **`rebuild` did not return.** It asked the old seats' addresses, where a second pool answered that it was in touch, and
  went on asking there. Commands now pass over other pools and replaced coordinators.
- **`paused` came after 15.1 s** when three seats' etcd died on full disks, because the other two served for 7.1 s more, not
  2.8 s. Their probe is a read, and an etcd that is restarted twice a second answers heartbeats until its first write kills
  it (inferred from the agents' logs; etcd's own could not be written). A failed etcd now stays down while its disk refuses
  writes. A probe that writes would also tell, but costs a sync a second on every seat, and would lapse on slow disks.
  That was not enough: in the next run the third etcd died 5 s after the disks began to fill, and `paused` came after
  15.5 s. So while any disk is known to be full, jobs pause after 4.5 s without a majority, not 8 s. Lowering it always
  would pause jobs whenever a machine stands in for lost seats, which takes 6 s.
