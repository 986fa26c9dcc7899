# Syncing determinants: the same promise at every size

## The problem

A rank's machine and both its holders lose power, and come back with their disks. The determinants of their last second were only in memory, and survivors
have acted on them. [Piggybacking until they are stable](rescue.md#when-all-three-agents-die) covered that, but not in a job of over 128 machines, nor when a
machine recorded more than its share, nor just after a restore or a move. Those jobs halted.

Piggybacking has a second trouble. Every machine forwards everybody's determinants to each of its peers. `particles`, which polls and talks to all, ran 3.5 times
slower than unprotected on 12 real machines, though not for that reason alone.

## Options

| Option | What a message waits for | Verdict |
| --- | --- | --- |
| Piggyback at every size | Nothing | A quarter of the agents' time at 1,000 machines ([scale](scale.md)). |
| Wait until roll calls have found the determinants stable, as output does | Three roll calls: by arithmetic 0.15 s or more at 1,000 machines | Needs no new proof. **Chosen for an overflow,** which is rare. |
| Holders sync each batch before they answer | A round trip and then a sync, the slower of two | Disks would have to agree on the last batch, as memories do, and a rank with no holder would be uncovered. Not built. |
| **The machine syncs its own disk while the holders take the batch** | The longer of a round trip and a sync | One copy and one writer, so nothing to agree on. The rescue already borrowed a log from a paused machine's memory. **Chosen.** |

## The decision

A job piggybacks until it has over 128 machines, or some machine finds it too dear (`piggyback_cost.rs`): over 2 MiB in 2 s and over 8 KiB for each wait saved, or three
overflows and more than one for 50 waits saved. One entry in the cluster log then turns it to syncing for good. No message leaves until all that was piggybacked is stable, so a synced log never depends on a piggyback.
The thresholds are reckoned from the real machines' network, and not tuned. A machine whose disk is full is excused, and that disk is not trusted.

**Old disks.** A synced log is taken to be whole, so one that has gone back must be found out. Roll calls show that only to within a second, and the simulator soon
replayed wrongly. Machines therefore number their writes, and pass on those numbers within a copyset (`write_numbers.rs`). That is exact when one copyset is lost. To be exact for
any burst would take a vector of all machines, or a sync at every hop. That case arose in 59 of 10,000 `--blackout` seeds, and 1 of them stopped as not deterministic. Such a job [now halts](old-disks.md).

**Other losses.** Restoring any rank used to count as a dependency that nobody had heard of, so a further loss during a rescue halted the job. But a failed rank's holders have
heard what its log depends on. That then counted only if the rank was itself to be rescued, or its log was completed from piggybacks. [Stable starts](stable-starts.md) have since replaced this, and emptied the middle rows below.

| 10,000 `--blackout` seeds, a third of which sync from the start | Halts or rollbacks |
| --- | --- |
| A disk is gone, old or full | 1,619 |
| A rank had just been restored or moved, in a job that began by piggybacking | 203 |
| A rank's new machine had yet to sync its log, in one that began by syncing | 1 |
| Any other, which the checker refuses (`sim/src/world/halts.rs`) | 0 |

These seeds aim second faults at restores, so the rates say nothing of real runs.

## What it costs

Three machines on four cores of one host, whose disk and cores other work kept very busy; from launch to end, in turn. Real machines sync in under a millisecond, and have not been measured.

| `ocean --timers on`, s | By default | `--sync-determinants` |
| --- | --- | --- |
| `fine`, 3 ranks, 60 steps | 1.3, 1.5 | 4.7, 16.2 |
| `main`, 48 ranks, 6 steps | 2.2, 3.3 | 4.2, 3.3 |

So syncing is several times slower for a fine-grained program on a busy disk, which is why it is not the default. For `main` these runs cannot tell. A program that records nothing never waits.

## What failed, and what is left

- A machine that had restarted heard the number of its own last write from a peer, and wrote it to its old disk, which then passed for whole.
- I took every departed machine's piggybacks to be covered by its ranks' failure. Not those of a rank that had moved away first: `--blackout` seed 6755.
- I had hoped for fewer ways to recover. Piggybacking stays, since fine-grained jobs need it, so there is one more source of a log, though no new procedure.
- The case after a restore or a move stayed open, until [stable starts](stable-starts.md).

## A needless halt during the switch

Not mended. On a busy host, `survivors_give_back_the_outcomes_that_an_owner_and_both_holders_lost_with_their_power` halted in about one run of 14, and in 3 of 215 on a quieter one. The halt is safe: nothing wrong
is published, and `--go-back` goes on. The simulator's million seeds do not flag it.

In the first failure that was traced, the job had decided to sync from stamp S on, and no checkpoint had been committed since. The holders' disks were whole below S+3,
and a survivor depended on some lost machine's determinants below S+5. Piggybacks could not fill the gap, since none are kept after the decision.

- **Wrong guess:** that a rank which records nothing never writes its own log. The first batch after the switch writes every rank's.
- **The cause,** from a second trace: one lost machine had synced its logs, while the other two had none on their disks yet. Nobody should depend on what those two
  recorded after S, since they send nothing until their first write is durable. But the rescue asks the same stamp of every lost rank.
- **The likely cure** is to count a holder's log as whole if it reaches S and no survivor has heard of a synced write by the rank's machine. That widens what may be replayed,
  so it needs a script that fails first, and the million seeds.
