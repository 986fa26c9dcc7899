# A machine runs a rank only with room for its own copy

**The problem.** An own copy was kept only if it fitted both the disk and `--log-disk`. Two mechanisms stood in where it did not: a [last checkpoint](bugs/s11-last-checkpoint.md) of a machine that was given up, and
[room borrowed](bugs/s16-paused-rank-without-holders.md) from the next checkpoint. They left S11 and S16 open, and caused S14, S811, S823 and [a rank that ran without a majority](bugs/w8-five-seeds.md).

S823's cause: a last checkpoint claimed unsettled dependencies as relied on. After a power cut within 24 ms of a rescue from one, the revival took every sound disk for old. That lost 20 of 60 timings, and none with own copies.

**The rule.** Each machine compares its room with two images of each rank that it runs or holds (`share/room.rs`). Before the first snapshot it goes by the ranks' private memory, so a pool that is too small hears so
as soon as the ranks have allocated. If some do not fit, or the disk is full or refuses a copy, it enters a *disk limit*, and a second later so does every other machine. If the job fits within those limits the ranks move.
Otherwise it pauses, with the figure (`pool/disk_limits.rs`). Meanwhile a seal waits for the own copy, so the saved checkpoint keeps its three copies through a pause of any length.

Three exceptions:

- A rank that is leaving may be saved without it, since it may need a checkpoint to trim its log before it can go.
- So may a rank that lacks a holder, which matters more.
- A pool on one file system drops own copies when room is short, as before. They would outlast nothing there, and a laptop needs no more disk than it did.

The copy is written by the depot's threads while the holders fetch theirs. No rank waits for it.

| Option | Verdict |
| --- | --- |
| Refuse a job whose `--log-disk` has no room for own copies | Not built. `--log-budget 32M` alone implies such a limit, so working commands would have been refused on empty disks. |
| Own copies beside `--log-disk` | Chosen. The bound on a disk rises from four times the ranks' memory to six, which undoes [S62](bugs/s62-own-copies-beyond-the-total.md). |
| Reckon with the job's largest image, and 256 MiB to spare, as the warning did | Not built. One large rank would pause a job that fits. |
| Only the machines that lack room speak, and their ranks move at once | Built, and lost jobs. See below. |
| All speak before any rank moves | Chosen. It takes one entry for each machine, spread over time as stalls are. |

## What failed

With only the short machines speaking, disks that filled together passed ranks around: over 25 moves in 7 s among twelve machines, none of which had room. Each move leaves a rank without its own copy for a while,
so S11's faults lost 18 of 60 jobs. Now nothing moves there, and none is lost.

The same version moved all ranks into the only zone that had room, and 49 of 60 runs then lost both jobs with that zone. Ranks now move only if two zones have room.

## What it costs

Half as much disk again for checkpoints, where a job used to run with a warning. A full disk now loses its ranks as well as what it holds. A machine offers room by the largest image, so an uneven job may pause where a cleverer placement exists.
A rank that has just arrived has no own copy until it is fetched, and no last checkpoint covers a cut of its machine with the loss of both holders in that time ([measured](simulator.md#a-cut-just-after-an-arrival)).

**Tests.** The simulator's `room`; `tests/bugs/run.py S11 S16`; and `ranks_wait_for_room_for_their_own_copies` on real disks. One drawn seed in seven shrinks some disks or all.

## Attacked

In the simulator one disk shrank or filled for good, and 0 to 2.5 s later, while limits are gathered and ranks move, came a second fault: the machine destroyed or back with an old disk, both holders destroyed,
one destroyed amid a power cut, paused or drained. All 360 jobs ended right.

Two scripts in `power_cuts` had become weaker, since their jobs now pause before the first checkpoint. `room` has the cut and the loss of both holders again, after checkpoints were saved.

## The log of a rank that is being fetched

Roll calls settled it on the holders alone. If both were then destroyed, the earlier machine's checkpoint looked old, and the job waited for good (1 of 40 timings).
The new machine now keeps that log from the holder's reply on, unless it has an earlier copy, and lends it. Roll calls before that reply are not covered; no run has shown those to matter.
