# Four doubts from a review of 36260a08

None is closed. This says what covers each, by reading.

| Doubt | Standing |
| --- | --- |
| [Seed 351613](promise-check.md) made one round in 75 s after a lost majority. | Unexplained. One later build passed it. |
| [Four jobs with children](promise-check.md) had not ended 90 s after their last round. | Unexplained, and their records are gone. `child-after-a-move.py` runs the finished script. |
| A rank is lost with three disks [just after it arrives](own-copy-on-arrival.md#what-is-left). | Those disks had the only copies. The simulator's `own_copies` covers the cases in which one is left. No test reaches a roll call amid a move, and copies are not checked at rest. |
| [Old disks](no-old-disk-votes.md) are kept from electing a short log only by timing or the audit. | One guard was weaker than described: agents took the former seats from a stale roster ([T162](bugs/t162-long-gone-seat-bars-resumption.md)). A seat that never stopped, and a history that is a second old, have no test. |
