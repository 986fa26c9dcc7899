#!/usr/bin/env python3
# Bug S1.
"""For 15 s, one machine of six kills any rank that it runs, as its OOM killer would while something else has its memory.
The other five are sound, and the program is too, so the job must not end."""
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main

STEPS = 800


def scenario(pool):
    pool.found(6)
    job = pool.run(6, STEPS, 10000, options=OFTEN)
    job.await_saved(6)
    sick, killed, began = job.places()[2][0], set(), time.time()
    spared = {pool.agents[sick].pid, *pool.named(sick, "etcd")}
    while time.time() < began + 15 and job.code() is None:
        for pid in set(pool.pids(pool.space(sick))) - spared:
            try:
                if Path(f"/proc/{pid}/comm").read_text().strip() not in ("holdfast", "etcd"):
                    os.kill(pid, signal.SIGKILL)
                    killed.add(pid)
            except OSError:
                pass
        time.sleep(0.01)
    took = time.time() - began
    if not killed:
        raise Missed("no rank was killed")
    if job.wait(90) == 0 and job.text() == expected(6, STEPS):
        return True, f"the job ended with the right bytes, after {len(killed)} kills"
    return False, f"after {len(killed)} kills on {sick} in {took:.1f} s the launcher has code {job.code()}, and the job is {pool.job()}"


main(scenario)
