# Notices, and whom to copy first

**Deadlines.** The fold has no clock, so `Notice` carries the time that is left, and each machine keeps its own deadline. An agent that is still needed now stays until then. It used to give up after 120 s, and Azure gives 15 minutes for a reboot.

**Recommendations.** AWS may tell a whole fleet at once, and take none of it. If all drained, the job would crowd onto the rest or stop. So `DrainIfSpare` counts only while the others have a slot for every rank, which the fold decides one machine at a time.

## Doomed ranks

When a whole copyset has notice, each of its machines sends three times its state: two copies, and the move. One would save the job, since a disk recovery takes a copy that the pool has not heard of yet.
So while a machine has a doomed rank, each such rank gets one copy, in haste, and its other copies wait (`local_rank/doomed.rs`). A failed seal or the deadline ends that.

Simulated: 12 machines, of which a copyset and two more get notice. A machine's state takes 1.7 s of its link, and 5 or 0.5 s of its disk. There are six spares, or one and no free memory. The notices, 2 to 8 s, were
chosen to lie at the edge. Moves were not live yet.

| Order | Jobs that survive, of 48 | With fast disks, of 24 |
| --- | --- | --- |
| None | 16 | 7 |
| **One copy of each doomed rank first** | **21** | **12** |
| Moves wait for that too | 19 | 12 |
| Moves first, and copies afterwards | 12 | 2 |
| All other machines' copies wait too; and their moves | 20; 20 | 12; 12 |

Those runs had two flaws, since mended: a machine rounded its own deadline down, and began a second copy beside one that was under way. Then, for one copyset alone, with 2 s of link and 3 s of disk:

| Jobs that survive, of 12, with a notice of | 3.8 s | 4.4 s | 5.4 s |
| --- | --- | --- | --- |
| No order | 0 | 0 | 2 |
| **One copy first** | 1 | 2 | 10 |
| Moves wait too | 1 | 2 | 7 |

The guess was that a third of the notice would do, and it is about four fifths. Presumably that is because notices are entered one by one, so the first copies begin from a machine that still seems to stay, and crowd its link.
