#!/usr/bin/env python3
# Bug H6.
"""Nobody reads the launcher's stdout, as when a terminal or its ssh connection hangs. The job's unpublished output must keep
to --output-budget, or at least to --log-budget and --log-disk, and a job that stands still for it must not say `running`."""
import os
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, size


def scenario(pool):
    pool.found(4)
    _unread, pipe = os.pipe()
    # The first job prints 2 MB and ends. The second would print for hours.
    small = pool.run(2, 1000, 0, "pad=2000", options=OFTEN, stdout=pipe)
    need("the first job to start", lambda: small.events("started"))
    limits = ["--output-budget", "4M", "--log-budget", "8M", "--log-disk", "8M"]
    large = pool.run(2, 10**7, 1000, "pad=6000", options=[*OFTEN, *limits], stdout=pipe)
    time.sleep(40)
    kept = max(sum(size(file) for file in (pool.folder / name).glob("parcels/*")) for name in pool.alive) >> 20
    ended = not any(os.path.exists(f"/proc/{pid}") for _, pid in small.places().values())
    first, second = pool.job(1), pool.job(2)
    holds = not (ended and first[0] == "running") and kept < 48
    return holds, (f"after 40 s a job whose ranks have {'all' if ended else 'not all'} ended is {first}; one with an output budget "
                   f"of 4 MiB is {second}, with {len(large.events('paused'))} pauses and {kept} MiB on one holder")


main(scenario)
