# An agent syncs what it finds in its data folder (S6)

**The problem.** In [the promise check](promise-check.md#at-ada11858), a job never went on after a power cut. m7 set its copies aside, and the job called m7 away although all seven machines were live.
A machine is called away only if no live one has its disk's id, so m7 had returned with a new id.

The check had put m7's folder back from a backup with `cp -a`, 200 s before the cut, and m1's 100 s before its own. The agent synced the file `disk` only when it wrote it, and that host keeps dirty pages for 600 s.
A cut leaves such a file empty, so the agent draws a new id, and the pool has never seen that disk. With Linux's defaults the window is about 30 s.

That run's disks were not kept, so this is inferred from its logs. `power/copied-folder-not-synced.py` takes the same steps. At 3b9902a5 all three files were empty after the cut.
Allowed to go on, the release at 36260a08 gave the same warning and the same pause.

**The rule** (`data_dir.rs`). Before it joins, an agent syncs all that the pool will count on: `disk`, `history`, `parcels`, `records` and `seats`. That also covers the last writes of an agent that was killed.
It costs a sync for each file at the start, and none in a new folder. `syncfs` would wait for other programs' writes too. If a sync fails, the agent warns and goes on, since it may have the last copy of a rank.

**Wrong guesses.** The queue, drains that hand copies on first, and a digest that differs after a restart. The drain was only where that machine's next cut fell.

## What is left

A `disk` file that is damaged in another way still gives the machine a new id, and its copies are set aside.

The same run has the warning three more times, from machines that had drained and left, so that nothing on their disks was needed. Probably they stopped with parcels whose records were already gone. That was not confirmed.
