#!/usr/bin/env python3
# Bug S1.
"""A rank that only receives is killed now and then, each time after a newer saved checkpoint. The job is ended (promise 7)."""
import sys
sys.dont_write_bytecode = True
import signal, time
from harness import CannotRun, Pool, main

SECONDS = 20
RIGHT = f"sum {sum(range(100 * SECONDS))}\n"


def attempt(pool, program, rank, number, kills):
    job, landed = pool.run("-n", 2, "--checkpoint-every", "500ms", program, SECONDS), 0
    while job.running() and landed < kills:
        place = job.place(rank)
        if place and place["epoch"] >= landed and len(job.events("saved", rank=rank, epoch=place["epoch"])) >= 2:
            landed += job.kill_rank(rank, number)
        time.sleep(0.05)
    code = job.wait(40)
    checkpoints = [it["checkpoint"] for it in job.events("restored", rank=rank)]
    if (code, job.stdout()) != (0, RIGHT):
        return f"{landed} x {number.name} (restored from checkpoints {checkpoints}): exit code {code}, {job.complaint()}"
    if landed < kills:
        raise CannotRun(f"only {landed} of {kills} kills landed")


def test():
    with Pool(4, 1, "--log-budget", "256M") as pool:
        program = pool.compile("quiet-rank-killed.c")
        if problem := attempt(pool, program, 0, signal.SIGTERM, 4):
            raise CannotRun(f"the control, in which the sender is killed, failed: {problem}")
        seen = [attempt(pool, program, 1, signal.SIGTERM, 4), attempt(pool, program, 1, signal.SIGKILL, 11)]
    if any(seen):
        return False, "; ".join(filter(None, seen))
    return True, "the job outlived 4 SIGTERMs and 11 SIGKILLs of a rank that sends nothing"


main(test)
