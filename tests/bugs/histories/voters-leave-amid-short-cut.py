#!/usr/bin/env python3
# Bug H965.
"""Three coordinators are cut off for a few seconds, and get a notice of 60 s meanwhile. Five other machines stay.
The three must stay until they have handed on their votes, which they can do as soon as the cut is over.

With --control the notices come just after the cut."""

import os
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, say, until


def main(folder):
    pool = Pool(folder, 5, "--slots 0 --cores 1 --grace-period 60s")
    pool.options = "--slots 2 --cores 1"
    for _ in range(3):
        pool.grow()
    if not until(lambda: len(pool.live()) == 8, 30, 0.3):
        raise NotLanded("the workers have not joined")
    os.environ["TRACE"] = os.devnull
    job = Job(pool, 2, "", "--checkpoint-every 500ms", source="traced.c", watch=False)
    if not until(lambda: job.saved_since(0), 40):
        raise NotLanded(f"the job is not saved: {job.last_words()}")
    leavers = [seat for seat in pool.seats() if seat not in {*job.copyset(0), *job.copyset(1)}][:3]
    if len(leavers) < 3:
        raise NotLanded(f"only {leavers} are idle coordinators")
    for machine in leavers:
        machine.unplug()
    began = time.time()
    if "--control" in sys.argv:
        time.sleep(8)
        pool.heal()
        until(lambda: pool.status().get("majority"), 30, 0.3)
    for machine in leavers:
        machine.agent.terminate()
    until(lambda: not any(machine.is_on for machine in leavers), 8)
    say(f"after {time.time() - began:.1f} s their agents have the codes", [machine.agent.poll() for machine in leavers])
    pool.heal()
    until(lambda: not any(machine.is_on for machine in leavers), 50)
    pool.power_off(*leavers)
    job.finish(30)
    output = (job.folder / "stdout").read_text().strip()
    print(f"code {job.launcher.poll()}, output `{output}`: {job.last_words(2)}")
    return int((job.launcher.poll(), output) != (0, "right"))


harness.enter(main, 240)
