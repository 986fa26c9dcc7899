# Outliving a zone

**The problem.** Zones were heeded only at the moment that a seat or a holder was chosen, and the choice then stood for good. The test
that destroys a zone failed when three of its machines had been among the first five to join. [The independent check](independent-check.md)
then lost two jobs in four runs: after every disk had been full, one zone's were tried again first, and held that zone's own ranks.

| Matter | Options | Chosen |
| --- | --- | --- |
| Seats | Wait for all founders before seating any; or move seats whenever a zone has two more than another | Moving (750fc1f), one at a time and only while all have their votes. Waiting would not help when a lost zone returns. |
| Every other zone is full | Save within the zone; or keep a full disk as a holder, and save nothing until it has room | Waiting (5ba03a6). It costs time, where the other can cost the job. A set that does lie in one zone is mended. |
| A seat's etcd fails | Wipe it if a majority lives; or restart it from its data for 10 s first | Restarting (27e0927). Under a living agent its disk cannot be old. Time on a full disk does not count. |

None of these was timed. In a million seeds a seat moved in 22,433, and a full disk was kept for its zone in 4,776. Of the check's runs on one
host, 5 in 18 failed before, 3 in 18 after the first fixes, and none in 14 after the later ones.

## What I had wrong

- That an etcd had mended only if it ran for 10 s. One that served for 9 s between two full disks was wiped at once. Having served now counts.
- That keeping an existing holder was enough. A job that starts while the other zones are full has none, so a stranger is taken (ff7d25f).
- That 10 s would do. A disk that stayed full for longer still cost its seat the vote, and one more loss among three seats then needed a
  rebuilding. Now a seat is never wiped while its disk has under 128 MiB free. The price is that it no longer makes room by wiping itself.
  A full quota is not seen.

## Tests that fail without the fixes

| Taken out | What fails |
| --- | --- |
| The restart before wiping | `a_killed_etcd_is_replaced_under_its_living_agent`: the seat is another member afterwards |
| That having served counts, and that a full disk does not | The two unit tests in `seat/mending.rs` |
| The stranger as a holder | Its unit test, and `a_job_that_starts_while_only_one_zone_has_room_outlives_that_zone`, which loses a job in 60 of 60 timings |

No test runs a real etcd on a disk that stays full.
