#!/usr/bin/env python3
# Bug I1.
"""Under glibc 2.41 or later, neither a checkpoint nor a restore may end another thread's sleep(3600)."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main
from other_glibc import since_2_41


def test(folder):
    program = build(folder, "time_limit.c", "-pthread", *since_2_41())
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1s", program, pool=Pool(folder, 3, 2))
    job.until("two checkpoints", lambda: job.stdout or len(job.events("saved", rank=0)) > 1)
    if not job.stdout:
        job.kill_rank(0)
    code, got = job.wait(120), job.stdout.strip()
    return (code, got) == (0, "400 steps"), f"code {code} and {got!r}"


main(test)
