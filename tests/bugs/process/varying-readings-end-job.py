#!/usr/bin/env python3
# Bug M8.
"""Programs in which scheduling decides how often a thread reads a clock must outlive lost ranks, and repeat the times that they send."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "varying_readings.cpp", "-fopenmp", "-pthread")
    for way in ("spin", "wait", "loop"):
        job = Job(fresh(folder, way), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", program, way,
                  env={"OMP_WAIT_POLICY": "passive"})
        # The second replay repeats what the first has added to the journal.
        for _ in range(2):
            lines = job.stdout.count("\n") + 100
            job.until("100 more steps", lambda: job.stdout.count("\n") >= lines or job.wait(0) is not None)
            if job.wait(0) is None:
                job.kill_rank(1)
        (job.cwd / "enough").touch()
        if job.wait() != 0:
            return False, f"{way}: a lost rank ended the job with {job.wait(0)}: {job.last_words()}"
        steps = [int(line.split()[1]) for line in job.stdout.splitlines()]
        if len(steps) < 200 or steps != list(range(len(steps) // 100 * 100)):
            return False, f"{way}: the {len(steps)} lines are not one for each step"
    return True, "all three outlived two losses of a rank"


main(test)
