#!/usr/bin/env python3
# Bug S9.
# Needs the whole disk, since it writes about 13 GB.
"""Each rank takes 40% of its machine, and the job runs and saves without a warning. One machine is lost. There are three
empty ones just like it, so the job must go on.

With the argument `uneven`, four ranks share a machine and only rank 0 is large, at 20% of one. A machine with four small
ranks is lost, and there are two empty ones. With `control`, the ranks take 30%."""
import sys

sys.dont_write_bytecode = True
from rig import expected, main, note

STEPS = 800


def scenario(pool):
    uneven = "uneven" in sys.argv
    pool.memory, ranks, size = ("500M", 12, "mem0=100") if uneven else ("250M", 3, "mem=75" if "control" in sys.argv else "mem=100")
    pool.found(5 if uneven else 6, slots=4 if uneven else 1)
    job = pool.run(ranks, STEPS, 10000, size, options=["--checkpoint-every", "3s"])
    job.await_saved(ranks)
    note("warnings:", [event["message"] for event in job.events("warning")])
    pool.destroy(job.places()[ranks - 1][0])
    if job.wait(50) == 0 and job.text() == expected(ranks, STEPS):
        return True, "the job ended with the right bytes"
    empty = sum(not machine["ranks"] for machine in pool.machines())
    return False, f"50 s after one loss, with {empty} machines empty, the job is {pool.job()}"


main(scenario)
