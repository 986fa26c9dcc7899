#!/usr/bin/env python3
# Bug S1.
"""Three machines are shut down in turn, with SIGTERM to all of their processes, while each has the same rank. That rank
works and is saved in between, but only receives. The job must not end."""
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, main, note, within

STEPS = 3500


def scenario(pool):
    pool.found(6, slots=1)
    job = pool.run(2, STEPS, program="sink", options=OFTEN)
    for _ in range(3):
        time.sleep(2)
        if job.code() is not None:
            raise Missed("the job ended too soon")
        job.await_saved(2)
        name = job.places()[1][0]
        note(f"rank 1 has saved checkpoint {job.events('saved')[-1]['checkpoint']}; shutting {name} down")
        pool.signal_space(pool.space(name), signal.SIGTERM)
        within(10, lambda: pool.agents[name].poll() is not None)
        pool.destroy(name)
        pool.add()
    if job.wait(60) == 0 and job.text() == f"{STEPS * (STEPS + 1) // 2}\n":
        return True, "the job ended with the right bytes"
    return False, f"the launcher has code {job.code()}, and the job is {pool.job()}"


main(scenario)
