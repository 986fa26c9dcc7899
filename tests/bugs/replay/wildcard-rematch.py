#!/usr/bin/env python3
# Bug R1.
"""One machine is lost, and on replay a receive matches another sender than it first did (promises 1 and 2)."""
import sys
sys.dont_write_bytecode = True
import time
from harness import CannotRun, Pool, main, wait_for

RIGHT = "first 100, second 200"
MODES = ["posted", "ssend", "queued", "waitany", "file"]


def attempt(pool, program, mode, strikes):
    job = pool.run("-n", 4, "--checkpoint-every", "600s", program, mode, files={"input": "some data"})
    if strikes:
        wait_for("rank 2 to send", lambda: "rank 2 has sent" in job.stderr())
        time.sleep(0.3)
        victim = job.place(0)["machine"]
        if job.place(1)["machine"] != victim or job.place(2)["machine"] == victim:
            raise CannotRun("the ranks were not placed two by two")
        pool.destroy(victim)
        pool.add()
    code, output = job.wait(40), job.stdout().strip()
    if strikes and not job.events("restored", rank=0):
        raise CannotRun("rank 0 was not restored")
    job.cancel()
    pool.settle()
    if (code, output) != (0, RIGHT):
        return f"{mode}: exit code {code}, " + (job.complaint()[:110] if code else repr(output))


def test():
    with Pool(5, 2, "--log-budget", "256M") as pool:
        program = pool.compile("wildcard-rematch.c")
        for mode in "posted", "file":
            if problem := attempt(pool, program, mode, False):
                raise CannotRun(f"without a fault: {problem}")
        seen = list(filter(None, (attempt(pool, program, mode, True) for mode in MODES)))
    if seen:
        return False, f"after one lost machine, instead of {RIGHT!r}: " + "; ".join(seen)
    return True, f"all {len(MODES)} runs with a lost machine printed {RIGHT!r}"


main(test)
