#!/usr/bin/env python3
# Bug S5.
"""Two machines are cut off, and the user tries to rebuild there, while the other four run the job on. That must be refused,
with the names of the coordinators that do not answer. The cut heals, and the job must end with the right bytes."""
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
    unseen = sorted(set(pool.seats()) - set(far))
    pool.split_off(far)
    need("the far side to miss its majority", lambda: '"majority":false' in pool.ask_on(far[0], "status", "--json").stdout)
    job.await_saved(6)
    refusal = pool.ask_on(far[0], "rebuild")
    if refusal.returncode != 1 or f"holdfast rebuild --destroyed {','.join(unseen)} " not in refusal.stderr:
        return False, f"`rebuild` has code {refusal.returncode}, and says: {refusal.stderr}"
    if pool.ask_on(far[0], "rebuild", "--destroyed", ",".join(far + unseen[1:])).returncode != 1:
        return False, f"the pool was rebuilt, although {unseen[0]} was not declared"
    for name in far:
        pool.heal(name)
    return job.wait(150) == 0 and job.text() == expected(6, STEPS), f"the launcher has code {job.code()}, and the job is {pool.job()}"


main(scenario)
