#!/usr/bin/env python3
# Bug K103.
"""A loss takes a job below its minimum, and the lost rank gets a third holder. That spare must be able to leave once another has a copy."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need

STEPS = 500


def scenario(pool):
    pool.found(6, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    job = pool.run(1, STEPS, 20000, options=[*OFTEN, "--min-machines", 6])
    job.await_saved(1)
    copyset = job.copysets()[0]
    pool.destroy(job.places()[0][0])
    third, = need("a third holder", lambda: {it["name"] for it in pool.machines() if it["copies"]} - copyset)
    drain = pool.ask("drain", "--timeout", "60s", third)
    if drain.returncode:
        return False, drain.stderr.strip()
    pool.destroy(third)
    pool.add(), pool.add()
    return job.wait(120) == 0 and job.text() == expected(1, STEPS), f"{third} has left, and the job gave {job.code()}"


main(scenario)
