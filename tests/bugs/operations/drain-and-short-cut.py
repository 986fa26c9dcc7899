#!/usr/bin/env python3
# Bug S7.
# Needs the whole disk, since it writes about 9 GB, and its faults must land within a short time.
"""A rank's machine and both holders are being drained when they are cut off for a second. Once the network is back the job
must go on, as it does if they are not being drained (the argument `control`)."""
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import TooLate, expected, main, need, note

STEPS = 800


def scenario(pool):
    pool.found(9, slots=1)
    job = pool.run(9, STEPS, 10000, "mem=40", options=["--checkpoint-every", "3s"])
    job.await_saved(9)
    seats = set(pool.seats())
    three = sorted(min(job.copysets().values(), key=lambda three: len(three & seats)))
    drain = None
    if "control" not in sys.argv:
        drain = subprocess.Popen(pool.command("drain", *three), env=pool.env, stderr=subprocess.PIPE, text=True)
        need("all three to drain", lambda: sum(machine["state"] == "draining" for machine in pool.machines()) == 3, 10)
    for name in three:
        pool.cut(name)
    need("all three to be given up", lambda: len(job.events("lost")) >= 3, 20)
    for name in three:
        pool.heal(name)
    if job.wait(50) == 0 and job.text() == expected(9, STEPS):
        if not any("waiting for a machine" in event["reason"] for event in job.events("paused")):
            raise TooLate("the copies had moved before the cut")
        return True, "the job ended with the right bytes"
    note(drain.stderr.read().strip() if drain and drain.poll() is not None else "")
    codes = [pool.agents[name].poll() for name in three]
    return False, f"`drain` exited with {drain and drain.poll()}, the agents with {codes}, and the job is {pool.job()}"


main(scenario)
