#!/usr/bin/env python3
# Bug K200. Expected to fail.
"""Of three seats one is off while two go on. After a blackout one of those returns with an old disk. The other has the only whole log,
and cannot read it for its first seconds. The stale two must not elect each other, and the job must resume once the reads work.

With --control no read fails.
"""

import sys
import time

import harness
from harness import Job, NotLanded, Pool, say

sys.path.append(str(harness.HERE.parent / "operations"))
from reads import bad_reads

CONTROL = "--control" in sys.argv


def main(folder):
    pool = Pool(folder, 3)
    whole, old, off = pool.machines
    job = Job(pool, 2, "ring", "--checkpoint-every 1s --min-machines 2", pause=50000, watch=False)
    if not job.goes_on(60, times=3):
        raise NotLanded("the job is not saved")
    pool.power_off(off)
    old.back_up()
    job.next(0, "lost")
    for _ in range(2):
        pool.command("run", "-n", 1, "/bin/true", cwd=folder / "job1/other", seconds=8)
    time.sleep(3)
    pool.power_off(whole, old)
    with bad_reads([] if CONTROL else whole.disk.glob("seats/*/data/member/wal")) as failed:
        old.start("old"), off.start(), whole.start()
        time.sleep(10)
    if not failed and not CONTROL:
        raise NotLanded("no read has failed")
    has_resumed = job.goes_on(90 if "--long" in sys.argv else 20, times=1)
    audits = [line for log in folder.glob("m*.log") for line in log.read_text().splitlines() if "that the pool has seen" in line]
    say(f"{len(failed)} reads failed; resumed: {has_resumed}; the job is {job.state()}; {audits[:1]}")
    return int(bool(audits) or not has_resumed)


harness.enter(main, 300)
