#!/usr/bin/env python3
# Bug S300. Expected to fail.
"""Logs that grew in memory while the ranks were small keep their pages when the ranks grow, and the job exceeds its machine.
With --control the ranks are large from the start."""
import time

from rig import CONTROL, Fault, Job, Pool, until, verdict

MACHINE, EARLY, LATE = 2048, 30, 400


def main():
    with Pool(1, 2, disk_mb=3000, options=["--cores", "1", "--memory", f"{MACHINE}M"]) as pool:
        sizes = (EARLY + LATE, 0) if CONTROL else (EARLY, LATE)
        job = Job(pool, 2, pool.build("late-growth.c"), *sizes, options=["--checkpoint-every", "600s"])
        assert until(lambda: pool.memory("m0")[1] + pool.disk_used("m0") > 700, 120), "too little was logged"
        (job.dir / "grow").touch()
        state = 2 * (EARLY + LATE)
        assert until(job.lines, 60), job.last_words()
        time.sleep(5)
        own, logs, _ = pool.memory("m0")
        pool.say(f"MiB: ranks {state}, as much for their snapshots, logs {logs}, agent {own}")
        if 2 * state + logs + own > MACHINE:
            raise Fault(f"the logs keep {logs} MiB, with which the job does not fit in {MACHINE}")


verdict(main)
