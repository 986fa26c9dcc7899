# What a witness has reported outlasts it (seed 970368246)

**The problem.** A global rollback refuses a disk that stops short of what any witness knows to have been relied on. But it went only by live witnesses.
In [this seed](simulator.md#five-fresh-seeds) the one current disk reported, stalled and was given up, while the launcher was cut off. The job went on from an old disk, and paused for good when the launcher was heard again.

**The rule.** The seats enter the most that any inventory says was relied on, by the entry `Relied` that the launcher uses. The rollback, or a disk recovery, then waits for a disk that reaches it.

| Considered | Why not |
| --- | --- |
| The fold remembers departed witnesses | A new format. |
| Each witness enters `Relied` before its inventory | Twice the entries after a power cut, and a round trip more for each loss under `--protect global`. |

A witness that is given up before it reports, or within a round trip of that, is like one that never came. If all other disks are old and the launcher is silent, [nothing shows it](../docs/coordinators.md#what-remains-undetectable).

## Seed 970361038

A survivor had lent its synced log of a rank that was being restored there. Then its disk filled, and the fold trusts no log of a full disk, so the disk recovery fell short. The holders were still writing the loan down, which would have been enough.
Now a disk recovery that has ordered loans halts only when it is overdue, after 45 s. If the disk fills before the loan is made, the job still halts. To trust the log as it was reported would change the fold.
With that seed's other faults, and a disk that is full for 1 to 60 s from a moment between 2.5 and 6.7 s, 26 of 600 simulated jobs halted. The checker allows that, and their traces were not read. No script shows it on real processes.

**Tests.** Both seeds are in the simulator's `found`.
