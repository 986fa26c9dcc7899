# S3: going back to the disks struck off a sound holder, which deleted its copy

**How it showed.** After a power cut one holder was a roll call behind, or booted late. The other was then lost, or proved damaged, and the job waited for good.

**Cause.** A rescue or a revival kept only the holders whose logs reached its cut, before any image had been read. So did an inquest that took back a holder.

**Fix.**

- A holder that has the checkpoint and too short a log borrows the log before the ranks are freed (`Revival::has_lender`). It waits for no more than an inventory does: one write on a live disk with room.
- Every other holder stays in the post as a *former holder* (`Post::replace_holders`). It keeps its copy, and later recoveries ask it, until the rank runs and two holders have it again.
- A global rollback cuts where all holders that stayed in the pool are whole.

**Tests.** `tests/bugs/run.py S3`, and in `power_cuts.rs` those in which a holder "is then lost" or "returns late".

**Cost.** A recovery from disks may take one more write and entry in the cluster log, and a copy is deleted some seconds later. Posts have a new field.

**Attacked** by reading the rules of the protocol, and by the simulated seeds of [S10](s10-holder-given-up.md) and [S11](s11-last-checkpoint.md), which aim elsewhere. Nothing more was found.
