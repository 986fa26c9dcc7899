#!/usr/bin/env python3
# Bug R2.
# Needs idle cores, since its faults must land within a short time.
"""One machine is lost, and the job is ended as "not deterministic", although all that the program does is recorded."""
import sys
sys.dont_write_bytecode = True
import os, random, time
from harness import CannotRun, Pool, main, wait_for

TRIES = int(os.environ.get("TRIES", 16))


def test():
    failures, landed = [], 0
    with Pool(5, 2, "--log-budget", "256M") as pool:
        program = pool.compile("poll-count-cut.c")
        job = pool.run("-n", 2, program, 2)
        if job.wait(30) != 0:
            raise CannotRun(f"without a fault: {job.complaint()}")
        for _ in range(TRIES):
            job = pool.run("-n", 2, program, 2.5)
            wait_for("both ranks", lambda: job.place(0) and job.place(1))
            time.sleep(random.uniform(0.7, 1.5))
            pool.destroy(job.place(0)["machine"])
            pool.add()
            code = job.wait(60)
            landed += bool(job.events("lost"))
            if (code, job.stdout()) != (0, "done\n"):
                failures.append(f"exit code {code}: {job.complaint()}")
                if "TRIES" not in os.environ:
                    break
            job.cancel()
            pool.settle()
    if failures:
        return False, f"{len(failures)} of {landed} jobs that lost one machine failed, with {failures[0]}"
    if landed < TRIES // 2:
        raise CannotRun(f"only {landed} losses landed")
    return True, f"all {landed} jobs outlived a lost machine"


main(test)
