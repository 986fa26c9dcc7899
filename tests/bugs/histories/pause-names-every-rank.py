#!/usr/bin/env python3
# Bug H42.
"""The pool loses power, and both holders of one rank come back empty, and its machine without its records.
The pause must not name ranks whose copies are back."""

import re
import shutil
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, until


def main(folder):
    pool = Pool(folder, 6, "--slots 1 --cores 1")
    job = Job(pool, 6, "ring", "--checkpoint-every 1s", pause=20000, watch=False)
    if not job.goes_on():
        raise NotLanded("the job did not start")
    host, emptied = job.copyset(0)[0], set(job.holders(0))
    lacking = {rank for rank in range(job.ranks) if set(job.holders(rank)) == emptied}
    pool.power_off(*pool.machines)
    shutil.rmtree(host.disk / "records")
    for machine in pool.machines:
        machine.start("empty" if machine in emptied else "own")
    if not until(lambda: len(pool.live()) == len(pool.machines) and "a copy of" in job.state()[1], 40, 0.5):
        print(f"the job does not wait for copies: {job.state()}")
        return 2
    time.sleep(8)
    reason = job.state()[1]
    runs = re.findall(r"(\d+)(?:-(\d+))?", reason.partition("(")[0])
    print(f"the ranks {sorted(lacking)} have no copy, and the job says: {reason}")
    return int(not {rank for first, last in runs for rank in range(int(first), int(last or first) + 1)} <= lacking)


harness.enter(main, 120)
