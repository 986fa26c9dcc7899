# S810: the copies of members that had restarted took the room for hints

**How it showed.** Without a majority the three machines of one copyset restarted, with sound disks. Those of another were then destroyed, 15 s apart. The job was lost for 6 of 6 choices of
the first victim among nine machines, and for 10 of 10 among twelve. It had been lost for none before [members that had restarted handed their copies on](s2-paused-job-loses-copies.md#without-a-majority).

**Cause.** Such a machine listed no rank, so three sound disks counted for nothing. Their ranks went to members as hints, and each member that took one handed it to a second. A member has room for one machine's ranks,
so none was left for a rank that was down to its last copy.

**Fix.** That change is undone. It saved a job only if the very machines that had restarted were destroyed, and lost it if another copyset was.

**What failed.** With twice the room, which also exceeds the disk's bound, 4 of the 6 still lost the job. To count a restarted disk instead would let an old one pass for a copy.

**Test.** `machines_that_have_restarted_leave_room_for_the_copies_of_others` in the simulator's `pauses`. With that change none of its 20 timings completes.

**Cost.** That part of S2 is open again.

**Attacked** before it was undone, with about 3,000 seeds of old, damaged and full disks, forks, and cancelled and finished jobs, of which about 980 came to such a hint, and with two runs on real machines. None gave a wrong answer.
On real machines, with two old disks that came up before the current one, the job waited once all three were destroyed.
