#!/usr/bin/env python3
# Bug S5.
"""Two machines are cut off, and the user rebuilds there, while the other four run the job on with its launcher. The cut heals.
The job's output depends on outcomes, so it must end where it runs (R6). Then the pool must become one."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, flaw_in_chain, main, need, within

STEPS = 2000


def scenario(pool):
    pool.found(6, slots=1)
    job = pool.run(6, STEPS, 10000, program="chain", options=OFTEN)
    job.await_saved(6)
    far = sorted(job.copysets()[0])[:2]
    pool.split_off(far)
    need("the far side to miss its majority", lambda: '"majority":false' in pool.ask_on(far[0], "status", "--json").stdout)
    job.await_saved(6)
    if pool.ask_on(far[0], "rebuild").returncode != 0:
        raise Missed("the rebuilding was refused")
    for name in far:
        pool.heal(name)
    code, flaw = job.wait(180), flaw_in_chain(job.text(), STEPS)
    is_whole = code == 0 and within(90, lambda: len(pool.machines()) == 6)
    return code == 0 and not flaw and is_whole, f"code {code}, {flaw or 'one execution'}, and the pool is {'one' if is_whole else 'not one'}"


main(scenario)
