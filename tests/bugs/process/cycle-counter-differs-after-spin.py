#!/usr/bin/env python3
# Bug I9.
"""A replay must read the same rdtsc after a loop that has read it a varying number of times."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    program = build(folder, "spinning_wait.c", "-pthread")
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1h", program, "cycles", pool=Pool(folder, 3, 1))
    job.until("500 steps", lambda: job.stdout.count("\n") > 10, 120)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    code = job.wait(120)
    return code == 0, f"code {code} after one kill. {job.last_words()}"


main(test)
