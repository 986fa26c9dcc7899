# A rest after a slow generation

**The problem.** Three system tests once took over 90 s for 100 steps, where 22 s is usual, while half of their cores were idle. Eight such pools share a disk, and each asks for a checkpoint every 2 s.
That interval was counted from one order to the next. Their events show generations of 1.3 to 3 s that follow each other without a gap, and the disk took 0.9 to 1.2 GB/s.
So a slower disk gets no less work, and etcd's syncs wait behind it.

**The rule.** After a generation, the clock calls for no other for as long as that one took, and for the chosen interval at most (`round/schedule.rs`). Generations that take under half of the interval keep it exactly.
One that a loss or a move has held up brings no rest. A full log, a rank that asks to be saved and a `stop` still get theirs at once. The interval that Holdfast picks by itself already follows from the cost, and has no rest.

| Option | Verdict |
| --- | --- |
| Count the interval from the commit | It would lengthen every user's interval, also where nothing is wrong. |
| Rest only after a generation that overran the interval | One that takes 95% of it would get no rest, and one of 105% a whole interval. |
| Rest for as long as it took, without a bound | Tests that ask for 100 ms, so that faults strike amid a generation, would hit one only half as often. |
| Give the tests a disk in memory | It changes the timing of their faults, and leaves users' slow disks as they are. |

**The simulator's scenarios have no rest unless they ask for one** (`JobSpec::rest_max`). With one in all of them, the 10,000 usual seeds kept every promise but no longer reached one rare branch, and two tests missed theirs.
One of the 24 jobs with a notice to a whole copyset was then lost. Its notices were staggered and twice as long as its link needs, [which is at the edge](notices.md#limits) under any timing.
