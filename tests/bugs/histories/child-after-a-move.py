#!/usr/bin/env python3
# Bug M12.
"""A rank is moved while it waits for the checkpoint that follows its child. It must go on waiting, or a loss runs the child again.

With the argument `rank` only its process is lost, as soon as it has published."""

import os
import signal
import sys

import checker
import harness
from harness import Job, NotLanded, Pool, until

CHILDS_ROUND = 5


def reach(job, round):
    if not until(lambda: job.furthest[0] >= round, 60, 0.005):
        raise NotLanded(f"no round {round}")


def until_published(job, ranks):
    until(lambda: all(" aside " in (job.folder / f"record.{rank}").read_text() for rank in ranks), 30, 0.005)


def main(folder):
    pool = Pool(folder, 5)
    job = Job(pool, 3, "children,ring", "--checkpoint-every 600s", pause=300000)
    until((job.folder / "aside.0").exists, 60, 0.002)
    job.home(0).agent.terminate()
    reach(job, CHILDS_ROUND + 1)
    if "rank" in sys.argv:
        until_published(job, [0])
        if not (pids := until(lambda: [it["pid"] for it in job.since(0, "moved", "restored") if it["rank"] == 0], 60, 0.005)):
            raise NotLanded("rank 0 has not moved")
        job.note("killed", rank=0, pid=pids[-1])
        os.kill(pids[-1], signal.SIGKILL)
    else:
        # Another rank may share the machine, and is promised nothing until it has published too.
        until_published(job, range(job.ranks))
        pool.power_off(job.home(0))
    job.finish()
    return int(not checker.Check(checker.Evidence(job.folder)).report(job.last_words()))


harness.enter(main, 150)
