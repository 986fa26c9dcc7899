#!/usr/bin/env python3
# Bug R12.
"""A replay sends other bytes to a rank on its own machine, far into a log that is on disk. The job must stop and name it."""
import sys
sys.dont_write_bytecode = True
from harness import CannotRun, Pool, main, wait_for


def attempt(pool, program, kind):
    job = pool.run("-n", 2, "--log-budget", "16M", "--log-disk", "1G", "--checkpoint-every", "600s", program, kind)
    wait_for("the messages", lambda: "received" in job.stderr())
    if job.place(0)["machine"] != job.place(1)["machine"] or not job.kill_rank(0):
        raise CannotRun("the kill did not land on a machine with both ranks")
    return job.wait(60), job.complaint()


def test():
    with Pool(3, 2, "--log-budget", "256M") as pool:
        program = pool.compile("difference-on-disk.c")
        code, complaint = attempt(pool, program, "steady")
        if code != 0:
            return False, f"a faithful replay ended with code {code}: {complaint}"
        code, complaint = attempt(pool, program, "fickle")
    return code != 0 and "rank 0 is not deterministic" in complaint, f"exit code {code}: {complaint}"


main(test)
