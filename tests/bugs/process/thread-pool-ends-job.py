#!/usr/bin/env python3
# Bug M8.
"""A Python program that maps pure functions over a ThreadPoolExecutor must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def run(folder, name, mode):
    job = Job(fresh(folder, name), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", PYTHON, HERE / "uses_thread_pool.py", mode)
    job.until("step 300", lambda: "step 300 " in job.stdout)
    job.kill_rank(1)
    job.wait(40)
    return job


def test(folder):
    if (control := run(folder, "serial", "serial")).wait(0) != 0:
        raise CannotRun(f"the control, without threads, failed: {control.last_words()}")
    for attempt in range(2):
        job = run(folder, f"pool{attempt}", "pool")
        if job.wait(0) != 0 or job.stdout != control.stdout:
            return False, f"one lost rank ended the job with {job.wait(0)}: {job.last_words()}"
    return True, "the same bytes after a lost rank, twice"


main(test)
