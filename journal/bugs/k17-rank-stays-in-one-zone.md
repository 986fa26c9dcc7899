# K17: a rank that had yet to move kept all three copies in one zone

- **Found by** independent testing of the core.
- **How it showed.** A crowded pool grew from one zone to three during a long step. The loss of the first zone lost the job.
- **Cause.** Holders were chosen by the zone of the rank's new home, where it had no copy yet.
- **Fix.** After 5 s, a `Repair` entry gives it a holder outside the zone in which it runs (`cluster/placement/repairs.rs`). The first try
  changed how holders are chosen. That worked, but cluster logs of formats 2 to 4 then folded differently, so `Repair` is a new kind of entry.
- **Test.** `a_rank_that_has_yet_to_move_to_another_zone_is_held_outside_its_own`, in `cluster/placement/copysets.rs`.
- **Cost.** Such a rank's checkpoint is copied once more.
- **Left.** A rank's new home is never its holder. If that is the only machine outside the zone, the rank has no copy outside until it has moved.
  That is from reading the code: with a suspended job it did not show.
