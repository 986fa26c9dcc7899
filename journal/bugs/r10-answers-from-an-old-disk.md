# R10: a machine with an old disk answered before it had caught up

**How it showed.** A machine came back with an old disk and could not reach the others. `status` and `jobs` showed a finished job as paused, with code 0.

**Cause.** A command took an answer without a majority if there was no better, and did not tell an agent that had lost its majority from one that never had any.

**Fix.** A survey says whether the agent has joined since it started. If not, every command asks that agent's seats too, and takes the best answer. If most do not
answer, `status` and `jobs` exit with 1. `jobs` now also warns whenever there is no majority.

**Tests.** `tests/bugs/run.py R10`, and `a_lone_machine_that_has_not_caught_up_…`. The script looks for the word "running" anywhere in an answer, so it took the
correct "No job is running." for a stale one; that line now reads "The pool runs no job."

**Cost.** Such a command may wait 4 s more. A survey's format changed.

**What is left: the old vote.** While no majority lives, a seat whose disk was rolled back may vote twice in one of etcd's terms. Nothing on that disk can show it, and refusing
every restarted seat would make each power cut need a `rebuild`. If two leaders then fork the log, the [digest](r9-forked-log-taken-for-the-same.md) shows it, no
[copy](s5-copies-of-another-history.md) is deleted and no [output](r6-spliced-output.md) is spliced. The same holds for the other cases that
[the documents](../../docs/coordinators.md#what-remains-undetectable) list, since each is a fork or a loss of the log's end; a loss without a fork is followed by
a revival, whose void the launcher checks.

`recovery/old-disk-votes.py` shows the plainest form, and is expected to fail. Of three seats, m2 is off while m0 and m1 enter a job. Then m1 is off, and m0 comes back with a disk from before, beside m2.
Those two disks are, byte for byte, what they would be after a power cut in which nothing more had happened, and then these two must resume the pool
([a bare majority](../../docs/coordinators.md) does). So no rule that reads disks and asks the living can refuse the one and allow the other. It takes a counter that cannot go back with the disk, or waiting for every seat after each power cut.

**Attacked** by reading, and with its script again, which holds.

**Since then.** The old vote is closed by [one rule](../no-old-disk-votes.md), which also says what remains. The scripts now hold.
