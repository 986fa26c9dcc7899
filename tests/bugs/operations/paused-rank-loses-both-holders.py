#!/usr/bin/env python3
# Bug S16.
"""Both holders of a rank are destroyed together, which takes the job below its --min-machines. There are disks to spare,
so the rank must be copied again during the pause, and outlive the loss of its own machine."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need, within

STEPS = 600


def scenario(pool):
    pool.found(6, slots=1)
    job = pool.run(6, STEPS, 10000, options=[*OFTEN, "--min-machines", "6"])
    job.await_saved(6)
    need("five seats", lambda: len(pool.seats()) == 5)
    host = job.places()[0][0]
    holders = job.copysets()[0] - {host}
    for name in holders:
        pool.cut(name)
    for name in holders:
        pool.destroy(name)
    is_saved = lambda: any(e["rank"] == 0 and not holders & set(e["holders"]) for e in job.events("saved"))
    within(30, is_saved)
    # The ranks of the two are copied meanwhile, and the seats refilled.
    pool.add()
    need("five seats", lambda: len(pool.seats()) == 5)
    time.sleep(10)
    lines = job.lines()
    if job.moves(1) or lines == STEPS:
        return False, "the job has gone on below its minimum"
    pool.destroy(host)
    pool.add()
    pool.add()
    if job.wait(60) == 0 and job.text() == expected(6, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"a third loss, long after the first two, left the job {pool.job()}"


main(scenario)
