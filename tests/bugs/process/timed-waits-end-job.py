#!/usr/bin/env python3
# Bug M8.
"""A program whose main thread waits for others with a time limit, in C++ or Python, must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    for name, *command in (("cpp", build(folder, "timed_waits.cpp", "-pthread")), ("python", PYTHON, HERE / "timed_waits.py")):
        job = Job(fresh(folder, name), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", *command)
        job.until("step 100", lambda: "step 100 " in job.stdout)
        job.kill_rank(1)
        if job.wait() != 0 or job.stdout.count("\n") != 1000:
            return False, f"{name}: one lost rank ended the job with {job.wait(0)}: {job.last_words()}"
    return True, "both outlived a lost rank"


main(test)
