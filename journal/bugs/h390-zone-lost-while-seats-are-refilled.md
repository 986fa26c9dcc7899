# H390: the loss of a zone just after that of a seat pauses the job

**How it shows.** In the [promise check](../promise-check.md), under seeds 882807 and 728383: a zone was destroyed while the seats of earlier losses were being refilled, which took 4 to 9 s each
on saturated cores. The job paused and said that it had no majority. That breaks P47. Nothing is lost that `holdfast rebuild` does not get going again, if every rank has a copy.

**Cause.** Five seats in three zones lie 2, 2 and 1. Until a lost seat is refilled, one of those zones takes the majority with it.

**No fix is possible if some zone has two machines,** as in the script, whatever the quorums are. Call the zones A, B and C, and C's machines c1 and c2. The job would have to go on with A and c1 when B and c2 are destroyed,
and with B and c2 when A and c1 are. A cut between those two halves looks to each just like that, so both would go on, and each would restore the other's ranks.

**Tried and undone: nine seats.** Seven would lie 3, 2 and 2, and a zone and one more seat would still be a majority. On real processes, with the script's fault:

| Machines | Seats | Destroyed with the zone | The job |
| --- | --- | --- | --- |
| 6 | 6 | one seat | paused |
| 9 | 5 | one seat | paused |
| 9 | 9 | one seat | finished |
| 9 | 9 | two seats | paused |

So nine help only where each zone has three machines, and only against one earlier loss; 728383 had two. They would also break P16, which promises five.

**Open.** The pause is what P6 asks for. A site's own etcd can have more members.

**Test.** `tests/bugs/operations/zone-lost-while-seats-are-refilled.py`.
