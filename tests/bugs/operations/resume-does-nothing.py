#!/usr/bin/env python3
# Bug H11.
"""`resume` happens to ask an agent that has just lost touch with the others. It must resume the job, or fail."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, main, need


def scenario(pool):
    pool.found(7)
    job = pool.run(2, 100000, 10000, options=OFTEN)
    job.await_saved(2)
    spare = next(m["name"] for m in pool.machines() if not m["ranks"] and not m["coordinator"])
    pool.cut(spare)
    pool.alive.remove(spare)
    if pool.ask("suspend", "1").returncode != 0:
        raise Missed("the job was not suspended")
    resumed = pool.ask_on(spare, "resume", "1")
    pool.heal(spare)
    need("the spare to be back", lambda: len(pool.machines()) == 7)
    time.sleep(5)
    state = pool.job()[0]
    return resumed.returncode != 0 or state != "suspended", f"`resume` has code {resumed.returncode}, and the job is {state}"


main(scenario)
