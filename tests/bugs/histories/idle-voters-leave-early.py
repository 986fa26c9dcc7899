#!/usr/bin/env python3
# Bug H964.
"""Every machine gets a notice of 60 s while a small job runs, and new machines come within seconds. The job must move to those.
Most coordinators have no rank and no copy, as in any pool that is larger than its jobs.

With --control the new machines come before the notices."""

import os
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, say, until


def main(folder):
    pool = Pool(folder, 5, "--slots 0 --cores 1 --grace-period 60s")
    pool.options = "--slots 2 --cores 1 --grace-period 60s"
    for _ in range(3):
        pool.grow()
    if not until(lambda: len(pool.live()) == 8, 30, 0.3):
        raise NotLanded("the workers have not joined")
    os.environ["TRACE"] = os.devnull
    job = Job(pool, 2, "", "--checkpoint-every 500ms", source="traced.c", watch=False)
    if not until(lambda: job.saved_since(0), 40):
        raise NotLanded(f"the job is not saved: {job.last_words()}")
    old, idle = list(pool.machines), set(pool.seats()) - {*job.copyset(0), *job.copyset(1)}
    if len(idle) < 3:
        raise NotLanded(f"only {idle} are idle coordinators")
    pool.addresses = ",".join(f"{machine.address}:7400" for machine in old)

    def replace():
        for _ in range(3):
            pool.grow()

    if "--control" in sys.argv:
        replace()
        until(lambda: len(pool.live()) == 11, 30, 0.3)
    for machine in old:
        machine.agent.terminate()
    began = time.time()
    if "--control" not in sys.argv:
        until(lambda: not any(machine.is_on for machine in idle), 8)
        say(f"after {time.time() - began:.1f} s these coordinators have exited:", [it for it in idle if not it.is_on])
        replace()
    until(lambda: not any(machine.is_on for machine in old), began + 60 - time.time())
    pool.power_off(*old)
    job.finish(30)
    output = (job.folder / "stdout").read_text().strip()
    print(f"code {job.launcher.poll()}, output `{output}`: {job.last_words(2)}")
    return int((job.launcher.poll(), output) != (0, "right"))


harness.enter(main, 240)
