#!/usr/bin/env python3
# Bug L731.
"""Somebody removes the `lock` of a killed launcher, taking it for stale. `attach` must name it, and its advice must work."""
import sys

sys.dont_write_bytecode = True
from rig import main, need


def scenario(pool):
    pool.found(1)
    job = pool.run(2, 100000, 10000)
    need("some lines", lambda: job.lines() >= 3)
    job.process.kill()
    job.process.wait()
    (lock := next(job.directory.glob(".holdfast*/lock"))).unlink()
    refused = pool.attach()
    if refused.wait(60) != 1 or str(lock) not in refused.said():
        return False, f"the code is {refused.code()}: {refused.said()}"
    lock.touch()
    again = pool.attach()
    return bool(again.moves(60)), f"then attach said: {again.said()}"


main(scenario)
