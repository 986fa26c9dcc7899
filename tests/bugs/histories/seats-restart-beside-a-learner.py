#!/usr/bin/env python3
# Bug S841.
# Needs idle cores, since its cut must come before a learner has caught up.
"""A seat drains. While its successor is still a learner, it and two more restart with their own disks. The pool must resume by itself."""

import glob

import harness
from harness import NotLanded, Pool, say, until


def main(folder):
    pool = Pool(folder, 6)
    seats = pool.seats()
    (successor,) = set(pool.machines) - set(seats)
    # The founder leads and stays, so its log grows beyond those of the three.
    founder = min(seats, key=lambda seat: next(line for line in (folder / f"m{seat.number}.log").open() if "serving=true" in line))
    restarted = [seat for seat in seats if seat is not founder][:3]
    restarted[0].agent.terminate()
    if not until(lambda: glob.glob("**/*.wal", root_dir=successor.disk, recursive=True), 30, 0.001):
        raise NotLanded("the successor got no log")
    pool.power_off(*restarted)
    if not until(lambda: pool.status(founder).get("majority") is False, 30, 0.2):
        raise NotLanded("the majority was not lost")
    for machine in restarted:
        machine.start()
    has_resumed = until(lambda: pool.status(founder).get("majority"), 30, 0.2)
    say("the pool has resumed" if has_resumed else "BUG: all machines are back with their disks, and there is no majority")
    return int(not has_resumed)


harness.enter(main, 200)
