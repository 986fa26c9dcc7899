#!/usr/bin/env python3
# Bug L4.
"""The launcher cannot add to its own record of the job's stdout for three seconds. The job must not end for that.

The error is EFBIG, by a limit on the launcher. EIO from a network file system takes the same way."""
import resource
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main

STEPS = 800


def scenario(pool):
    pool.found(4)
    job = pool.run(4, STEPS, 10000, "pad=2000", options=OFTEN, wrapper=["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh"])
    job.await_saved(4)
    limits = resource.prlimit(job.process.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(job.process.pid, resource.RLIMIT_FSIZE, (job.out.stat().st_size + 50000, limits[1]))
    time.sleep(3)
    if job.code() is None:
        resource.prlimit(job.process.pid, resource.RLIMIT_FSIZE, limits)
    code, text = job.wait(60), job.text()
    if code != 0 and pool.job()[0] != "failed":
        job = pool.attach("1")
        code, text = job.wait(60), text + job.text()
    if code == 0 and text == expected(4, STEPS, pad=2000):
        return True, "the job ended with the right bytes"
    return False, f"the launcher has code {code}, and the job is {pool.job()}"


main(scenario)
