# H390: the loss of a zone just after that of a seat pauses the job

**How it shows.** In the [promise check](promise-check.md), under seeds 882807 and 728383: a zone was destroyed while the seats of earlier losses were being refilled, which took 4 to 9 s each
on saturated cores. The job paused and said that it had no majority. That breaks P47. Nothing is lost that `holdfast rebuild` does not get going again, if every rank has a copy.

**Cause.** Five seats in three zones lie 2, 2 and 1. Until a lost seat is refilled, one of those zones takes the majority with it.

**Open.** No fix has been tried. Seven seats would lie 3, 2 and 2, and a zone and one more seat would still be a majority; it takes nine.

**Test.** `tests/bugs/operations/zone-lost-while-seats-are-refilled.py`.
