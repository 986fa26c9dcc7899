#!/usr/bin/env python3
# Bug S1.
"""A machine is shut down, and its rank catches the SIGTERM and exits with an error. The job must not end."""
import signal
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, within

STEPS = 1200


def scenario(pool):
    pool.found(4, slots=1)
    job = pool.run(2, STEPS, program="polite-sink", options=OFTEN)
    job.await_saved(2)
    name = job.places()[1][0]
    pool.agents[name].terminate()
    pool.signal_space(pool.space(name), signal.SIGTERM)
    within(10, lambda: pool.agents[name].poll() is not None)
    pool.destroy(name)
    if job.wait(90) == 0 and job.text() == f"{STEPS * (STEPS + 1) // 2}\n":
        return True, "the job ended with the right bytes"
    return False, f"the launcher has code {job.code()}, and the job is {pool.job()}"


main(scenario)
