#!/usr/bin/env python3
# Bug M20.
"""A rank must keep its first count of processors when it moves to a machine with another."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, cores = build(folder, "counts_its_cores.c"), sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        raise CannotRun("this needs four cores")
    pool = Pool(folder, machines=4, slots=1, setup=lambda index: f"taskset -pc {','.join(map(str, cores[:index + 1]))} $$")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, program, pool=pool)
    job.until("it holds", lambda: "holding" in job.stdout)
    pool.move(job, 0)
    hold.unlink()
    if job.wait() != 0:
        raise CannotRun(f"the job failed: {job.last_words()}")
    before, after = job.stdout.split()[-2:]
    return before == after, f"pthread_getaffinity_np (in thousands) and sched_getaffinity counted {before} before a drain and {after} after it"


main(test)
