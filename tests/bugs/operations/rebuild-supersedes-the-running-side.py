#!/usr/bin/env python3
# Bug S5. Expected to fail.
"""Two machines are cut off, and the user rebuilds there, while the other four run the job on. The cut heals. Every rank has
copies on some disk, so the job must be able to go on."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, need

STEPS = 2500


def scenario(pool):
    pool.found(6, slots=1)
    job = pool.run(6, STEPS, 10000, options=OFTEN)
    job.await_saved(6)
    far = sorted(job.copysets()[0])[:2]
    pool.split_off(far)
    need("the far side to miss its majority", lambda: '"majority":false' in pool.ask_on(far[0], "status", "--json").stdout)
    job.await_saved(6)
    if pool.ask_on(far[0], "rebuild").returncode != 0:
        raise Missed("the rebuilding was refused")
    for name in far:
        pool.heal(name)
    if job.wait(30) == 0:
        raise Missed("the job ended before the two sides met")
    text, job = job.text(), pool.attach("--go-back", "1")
    if job.wait(30) == 0 and text + job.text() == expected(6, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"`attach` has code {job.code()}, and the job is {pool.job()}"


main(scenario)
