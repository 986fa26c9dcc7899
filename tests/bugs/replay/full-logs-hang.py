#!/usr/bin/env python3
# Bug H6.
# Needs idle cores, since it writes over a gigabyte.
"""Senders wait at full logs for good, and the job says `running`, because a third rank polls only every 5 s (promise 7)."""
import sys
sys.dont_write_bytecode = True
import os, time
from harness import CannotRun, Pool, main

PATIENCE = int(os.environ.get("PATIENCE", 75))


def test():
    with Pool(4, 1, "--log-budget", "256M") as pool:
        program, began = pool.compile("full-logs-hang.c"), time.time()
        job = pool.run("-n", 3, "--log-budget", "16M", program, 100)
        if job.wait(35) != 0:
            raise CannotRun(f"the control, whose monitor polls ten times a second, did not end: {job.complaint()}")
        control = time.time() - began
        job = pool.run("-n", 3, "--log-budget", "16M", program, 5000)
        code = job.wait(PATIENCE)
        if code is not None:
            return (code, job.stdout()) == (0, "done\n"), f"the job ended with code {code} and printed {job.stdout()!r}"
        states = [it["state"] for it in pool.status().get("jobs", [])]
        line = (f"after {PATIENCE} s the job has not ended, status says {states}, and there are {len(job.events('paused'))} "
                f"`paused` events; with a monitor that polls ten times a second it took {control:.0f} s")
        return False, line


main(test)
