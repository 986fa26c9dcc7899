#!/usr/bin/env python3
# Bug I7.
"""A rank must get each signal that the launcher has had during its replay."""
import signal
import sys
import time

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1h", build(folder, "counts_signals.c"), pool=Pool(folder, 3, 1))
    job.until("200 steps", lambda: job.stdout.count("\n") >= 200)
    job.kill_rank(1)
    for _ in range(3):
        time.sleep(0.7)
        job.process.send_signal(signal.SIGUSR1)
    job.until("400 steps", lambda: job.stdout.count("\n") >= 400, 120)
    (job.cwd / "enough").touch()
    code, got = job.wait(120), job.stdout.split()[-2:]
    return (code, got) == (0, ["3", "3"]), f"code {code}, and the ranks handled {got} of 3 signals"


main(test)
