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
any burst would take a vector of all machines, or a sync at every hop. That case arose in 59 of 10,000 `--blackout` seeds, and 1 of them stopped as not deterministic. The simulator excuses that ending of that job, and judges all else. It remains an exception to promise 7: such a job should halt instead.

**Other losses.** Restoring any rank used to count as a dependency that nobody had heard of, so a further loss during a rescue halted the job. But a failed rank's holders have
heard what its log depends on. That now counts only if the rank is itself to be rescued, or its log was completed from piggybacks (`Job::unheard_below`).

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
- The case after a restore or a move was closed later ([H2](bugs/h2-stable-starts.md)), as were the turn itself ([H1](bugs/h1-turn-to-syncing.md)) and the ending after a short log ([S13](bugs/s13-old-disks.md)).

## A rank that is still being read from the archive

Its machine syncs an empty log for it at once, and no machine answers a roll call while a rank that it restores has no log. The test from seed 12775 now passes
without both rules: since [H2](bugs/h2-stable-starts.md), a holder's current disk counts for a rank that never started (`is_current` in `credit_unstarted`). It fails if that goes too.
The empty log is still needed when one holder has missed roll calls and the other is destroyed, and `…_is_rescued_with_the_log_that_its_machine_has_synced` in `archives.rs`
loses its job without it. No test is known that needs the wait before the answer.

That test is one timing. With other ranks and delays, 45 of 80 lost the job without both rules, and 13 with them, until [S590](bugs/s590-job-lost-amid-a-slow-restart.md) was fixed.
