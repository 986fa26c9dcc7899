# Y1: one computer held all three copies of a saved rank

- **Found by** a review of the design, and shown with the Slurm template.
- **How it showed.** Slurm put six agents on one node and two on another. The first node was destroyed, and three ranks that were called saved went with it.
- **Cause.** Placement took every agent for a machine that fails by itself, unless `--zone` said otherwise. The template gives no zone.
- **Fix.** The fold tells computers apart by their boot id, or by their address if all have one boot id (`cluster/colocation.rs`).
  A rank's holders are on different computers if the pool has two, and the rank is on neither of those if it has three (`cluster/placement/computers.rs`).
  Holders are chosen again when a computer joins or a rank gets another home. Where no zones differ, the seats are spread over computers as they are over zones.
  A pool on one computer saves as before, and `holdfast doctor` says what that is worth.
- **Why not zones.** Treating a computer as a zone only keeps *one* copy elsewhere, so two computers of a large pool could still have all three.
  A `--zone` in the template would mend Slurm alone, and a full disk in the other zone would stop all saving.
- **Cost.** It changes the fold, for pools with several computers of which some have several agents. If there are few computers, a small one holds a copy of every rank, whatever its share.
  Each log entry that is not minor sorts the machines once more. That has not been measured at 1,000 machines.
- **Limits.** While only one computer has room on its disks, it takes all copies, and saving goes on. A guest may run beside one of its holders until it moves home.
- **Tests.** `tests/bugs/recovery/computer-has-all-copies.py`, and the unit tests in `computers.rs`.
