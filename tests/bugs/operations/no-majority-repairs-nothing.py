#!/usr/bin/env python3
# Bug S2.
# Needs an idle machine, since the job has 20 s for its recovery and 600 steps.
"""Three of the five coordinators are off. Meanwhile the machines of the other copyset go one at a time, each replaced at
once. When the coordinators are back, and the other two are declared destroyed, the job must go on."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, need

STEPS = 600


def scenario(pool):
    pool.found(5, slots=1)
    pool.add()
    need("six machines", lambda: len(pool.machines()) == 6)
    job = pool.run(6, STEPS, 10000, options=OFTEN)
    job.await_saved(6)
    seats = set(pool.seats())
    off = max(job.copysets().values(), key=lambda three: len(three & seats))
    if len(off & seats) < 3:
        raise Missed("no copyset has three seats")
    pool.crash(*off)
    for name in set(pool.alive) - off:
        pool.destroy(name)
        pool.add()
        time.sleep(8)
    for name in off:
        pool.start(name)
    need("the others to be declared", lambda: pool.ask("rebuild", "--destroyed", ",".join(seats - off)).returncode == 0)
    need("a majority", lambda: pool.status()["majority"])
    if job.wait(20) == 0 and job.text() == expected(6, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"three losses 8 s apart, each replaced at once, left the job {pool.job()}"


main(scenario)
