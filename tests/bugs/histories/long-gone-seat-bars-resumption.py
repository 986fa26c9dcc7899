#!/usr/bin/env python3
# Bug T162.
"""A seat is destroyed and replaced. Later three of the five restart with their own disks, within a second. The pool must resume by itself.

With --blackout all machines restart. With --control no seat is destroyed first.
"""

import sys
import time

import harness
from harness import Job, NotLanded, Pool, say, until


def main(folder):
    def log(machine):
        return (folder / f"m{machine.number}.log").read_text()

    pool = Pool(folder, 2)
    # The founder leads and goes last, so its log grows beyond those of the three.
    _, gone = sorted(pool.machines, key=lambda seat: next(line for line in log(seat).splitlines() if "serving=true" in line))
    three = [pool.grow() for _ in range(3)]
    until(lambda: all("serving=true" in log(seat) for seat in three), 30)
    if "--control" not in sys.argv:
        pool.power_off(gone)
        successor = pool.grow()
        until(lambda: "serving=true" in log(successor), 30)
    job = Job(pool, 2, "ring", "--checkpoint-every 1s", pause=50000, watch=False)
    if not job.goes_on(30, times=3):
        raise NotLanded("the job is not saved")
    up, moment = [machine for machine in pool.machines if machine.is_on], time.time()
    pool.power_off(three[0])
    time.sleep(0.25)
    pool.power_off(three[1])
    job.next(moment, "lost")
    time.sleep(0.1)
    pool.power_off(three[2])
    time.sleep(1)
    restarted = up if "--blackout" in sys.argv else three
    pool.power_off(*restarted)
    for machine in restarted:
        machine.start()
    time.sleep(3)
    has_resumed = job.goes_on(90 if "--long" in sys.argv else 20, times=1)
    barred = [seat for seat in three if "shorter log" in log(seat)]
    say("the job has resumed;" if has_resumed else f"BUG: every machine is up with its disk, and the job is {job.state()};", barred, "might not vote")
    return int(not has_resumed)


harness.enter(main, 200)
