# When a machine and both of its holders come back

**The problem.** Promise 3 says that survivors never go back. Yet if a rank's machine and both holders were given up within
moments, the first of their disks to return started a revival, which takes every rank back. Three pauses were enough, if
the machines woke more than 3 s apart. The checker accepted this because the decree declared everybody lost.

Survivors need to go back only if they have acted on an outcome that is gone. The difficulty is to know that none is: a
disk cannot testify to batches that it never heard of.

| Option | Verdict |
| --- | --- |
| Never go back; stop the job | Keeps the promise to the letter, and throws away a job that could finish. |
| Replay from whatever is there, and go back only if the checksums differ | Nearly always works. But a wildcard made afresh may match a message that was caused by a later send, and still send the same bytes: a history that no run could have. |
| Put outcomes on disk before anything depends on them | A sync for each exchange, in programs that read the clock. |
| Have every receiver keep all outcomes that it depends on until they are on disk | Complete, but after one reduction that is 300 ms of every machine's outcomes at every machine. Added later, within a bound (below). |
| **Ask the survivors what they depend on** | One stamp in each frame, and a decree from each machine in this rare case. Chosen. |

## The proofs

A rescue (`pool/rescue.rs`) restores the lost ranks alone if one of these holds for each.

- **A disk is whole for long enough.** Each frame says below which stamp its sender's outcomes lie, and those that it has
  heard of. This stands still in a program that records nothing.
- **A holder is back alive,** and nobody has heard from any lost machine since the view that gave that holder up. Until
  that view, no machine could go on without it.
- **The rank's own machine is back alive.** It has the whole journal, and lends it to a holder that has the checkpoint. In
  a triple, this and the last mean that any one machine's memory is enough for all three.
  The machine on which it crashed counts as its own.
- **A disk is whole up to where the survivors' rumours begin.** See below.

If none holds, the job waits for whoever has not returned, up to `--wait-for-copies`, since they may bring more. Then it
halts.

## Halting

At first every rank then went back, with a warning. That was an exception to promise 3, and not a rare one: 3 of 48 real restarts
of a copyset on a crowded pool.

| Option | Verdict |
| --- | --- |
| End the job | Keeps the promise, and deletes checkpoints from which the job could finish. |
| Pause, with the launcher waiting | A batch script would hang until its allocation ran out. |
| **Stand still in the pool, while the launcher exits with the command that goes on** | Chosen. It is a pause and an `attach`, which both existed. |

The fold ignores `Revive` while any rank is placed on a live machine, unless it has the user's consent: for good from `run --go-back`,
or for one halt from `attach --go-back`. The rescue stays open meanwhile, and a halted job never gives up waiting for copies.
The simulated user consents in advance in two seeds of five, and otherwise up to two minutes after the launcher has left. The checker
refuses a survivor's rollback without a consent, or a second one on the same consent.

The independent check found two mistakes of mine here. A launcher kept an unused consent, so `attach --go-back` on a healthy job
allowed the next rollback; it now holds for the halt that stands at the `Attach` decree, and no other. And after a power cut, a new
launcher left over a halt whose survivors were dead. It now leaves only once it has heard from a machine that runs one. The fold keeps
the halt meanwhile, so that a job which was waiting for its user is not given up for want of copies.

## What I had wrong

- *A program with no clocks and no wildcards records nothing.* It vouches for its choices at each snapshot. So the first
  version, in which a survivor reported all that it depended on, rolled back in 5 of 60 timings: survivors had taken
  snapshots after the burst. They now report only what came through machines that have departed, and it was 0 of 60.
- *That settles it.* It was luck: a change of timing elsewhere made it 8 of 60, from snapshots just *before* the burst. Only
  the checkpoint rests on that note, so it now travels with the snapshot and counts as no dependency.
- *What came through live machines, they account for.* Not if the rank has since moved away or crashed: its neighbours had
  read its log in place, and its outcomes passed for their machine's own. That gave **wrong messages** in 1 seed of 200,000,
  and in 18 of 60 timings of its script. A machine now counts all that it depends on when a rank leaves it.
- *Reinstating holders when all are back is safe.* By reading: a holder that was given up in an earlier epoch passed for
  whole if the rank's new machine was lost before its first batch. A post now knows the view in which its epoch began.

A holder that was given up can lag behind the published output without any disk showing it. So the launcher enters what
it has relied on in the ledger whenever disks are needed, and the job waits for a better copy instead of failing.

## When all three agents die

The outcomes of the last roll call or two die with them. A program that reads the clock at every step has nearly always acted on
some, so with the first three proofs every rank went back. But since rumours (`causal-logging.md`), survivors have *heard* most of those.

| Option | Verdict |
| --- | --- |
| A fourth machine is sent every batch | Works at any size, but only moves the case to four machines, and adds half to the messages that a large job waits for. |
| Survivors merely keep what they hear | Free, but has gaps: an outcome that is held before the next message leaves is never told. |
| **Outcomes are passed on until they are on disk** | Nothing new waits, and in a steady exchange each already crossed each link once. Chosen. |

The gate keeps its own entries until a roll call has found them on disk, and so does whoever hears them. An inquest still reads only
the part that is not held. The machines divide 8 MiB for this. What a machine leaves out or forgets, for whatever reason, raises one
stamp, `untold`, which goes ahead of the same frames as rumours do. So does whatever comes by another way, such as a restored rank's
journal. Hence **all that a machine depends on is in its hearsay or stamped below its `untold`.** If the disks are whole up to the
greatest of those, the rescue cuts the journals there and adds what has been heard. As in a canvass, a survivor answers only once its
own rumours are held.

| Simulated power cuts to a copyset (`--blackout`) | Survivors went back |
| --- | --- |
| 378 with no other fault than cut links, without this proof | 352 |
| The same, with it | 1 |
| 20,000 with old disks, small log budgets, moves and further losses | 3,797 |

At first every survivor entered all that it had heard. That is many copies of the same, in decrees that a site's etcd would refuse. Now
accounts say only how far they have heard, and the one that has heard most enters its rumour in pieces (`pool/recollection.rs`).

My mistake: a holder that had lost power before its first write had no journal to add the rumours to, and ignored them. That failed
382 of the first 10,000 such seeds, two with wrong messages, while both scripts passed.

With real processes, `survivors_give_back_the_outcomes_…` passes, and takes every survivor back without this. **The cost is not
measured well**: `fine` with timers on three machines took 2.94, 2.04 and 1.90 s before and 2.18, 2.08 and 2.24 s after, in turn, on a
host with a load of 100. With `RETENTIONS` equal to `ALLOWANCES` in `gate.rs` about as much is passed on as before.

The bound was 1 MiB at first, and on idle cores that test then failed 4 runs of 10. Its dealer records over 1 MB a second, outcomes take
three roll calls of 300 ms to be known on disk, and its share was 128 KiB. So the bound is now half of what a decree can carry, and in a job
of up to 16 machines one that has used half of its share hurries the roll calls.

## Why real jobs still halted

I expected the cause to be that `untold` does not say *whose* outcomes are missing. Logging what raised it showed otherwise. In 42 real
restarts of a copyset the job halted 4 times, each time for a *survivor's* journal; in the three that I traced, it had moved 2 to 10 s before. A holder accounts for
journals that are yet to be replayed, and knew them by having no stamp of their present epoch. But a move begins no muster, so a moved
rank had none until the next loss, and its newest outcomes counted as untold. Now its new machine alone accounts for it.

| Halts, or rollbacks by consent, with the same seeds | Before | After |
| --- | --- | --- |
| 42 real restarts of a copyset (`--aimed --only restart_a_copyset`, seeds 701 to 703) | 4 | 0 |
| 20 simulated ones, 3 s after a move | 17 | 0 |
| 5,000 `--blackout` seeds, which seldom have an earlier move | 1,056 | 1,050 |
| 6 real storms | not run | 2 |

The simulator's mix has other causes. Of 1,500 `--blackout` seeds 304 went back; 171 with ample log budgets; 132 with no old disks either.
Ignoring, unsoundly, what restores leave untold made that 31, and what moves do as well, 8; but some 40 seeds then broke a promise.

**What was left,** until [determinants were synced](syncing.md). A job of more than 128 machines passes nothing on, and halts. So may one that has overflowed, restored or moved in its
last second, as in both of those storms. An `untold` for each rank is not enough for restores: what an inquest adds to a journal may depend on
outcomes that its holders never heard, and the one survivor that did may be in the burst. I have not built it.

## A loan that shortened a journal

`--chatty` seed 14874 lost seven machines of nine, all of which came back, and the job failed as "not deterministic". Two ranks
had been lost before they started, so their live holder's journals counted as whole. A third rank had to borrow, and the holders
of all three did. That holder thereby swapped its journals for a returner's, which were settled one roll call further but
had only the first outcome. They still counted as whole. Now such ranks do not borrow, and lose the credit if they have.

Its test now passes without both rules, and so did 1,500 `--chatty` seeds, 1,000 `--blackout` seeds and over 2,000 aimed ones. [H2](bugs/h2-stable-starts.md) seems to have made them
redundant. A rank whose log is not stable is idle, and its live holder takes no loan (`Keep::credit_unstarted`). A stable log is all in any journal that is settled
further. In 73 aimed runs a rescue had holders borrow while a rank with a stable log had never started, and no live holder's journal got shorter. That is no proof, and the rules stay.

## A move whose destination dies

A rank belongs to its new machine from the `Moved` decree on, and replays if that machine is lost before the process
has started. I left this as it is. Any handover has a moment after which the old process must not run again; keeping it
until the new one has run would only move that moment, and needs a second inquest to know that the new one has done nothing.
What matters is that the events agree: `moved` is always told before `lost`, and `lost` before `restored`. The simulator now
checks that from the events alone (`check/told.rs`), and fails 3 seeds in 3,000 if the `moved` is left out.
