# Outliving a zone

**The problem.** Zones were heeded only at the moment that a seat or a holder was chosen, and the choice then stood for good. The test
that destroys a zone failed when three of its machines had been among the first five to join. [The independent check](independent-check.md)
then lost two jobs in four runs: after every disk had been full, one zone's were tried again first, and held that zone's own ranks.

| Matter | Options | Chosen |
| --- | --- | --- |
| Seats | Wait for all founders before seating any; or move seats whenever a zone has two more than another | Moving (750fc1f), one at a time and only while all have their votes. Waiting would not help when a lost zone returns. |
| Every other zone is full | Save within the zone; or keep a full disk as a holder, and save nothing until it has room | Waiting (5ba03a6). It costs time, where the other can cost the job. A set that does lie in one zone is mended. |
| A seat's etcd fails | Wipe it if a majority lives; or restart it from its data for 10 s first | Restarting (27e0927). Under a living agent its disk cannot be old. |

None of these was timed. In a million seeds a seat moved in 22,433, and a full disk was kept for its zone in 4,776. Of the check's runs on one
host, 5 in 18 failed before, 3 in 18 after the first fixes, and none in 14 after the later ones.

## What I had wrong

- That an etcd had mended only if it ran for 10 s. One that served for 9 s between two full disks was wiped at once. Having served now counts.
- That keeping an existing holder was enough. A job that starts while the other zones are full has none, so a stranger is taken (ff7d25f).
