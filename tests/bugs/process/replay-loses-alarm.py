#!/usr/bin/env python3
# Bug I8.
"""An alarm that falls due amid a replay must come, although the program stops and resumes its timer."""
import sys
import time

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "1h", build(folder, "paused_timer.c"), pool=Pool(folder, 3, 1))
    job.until("100 steps", lambda: job.stdout.count("\n") >= 100)
    # Rank 1 holds its signals until rank 0 has replayed too.
    job.kill_rank(1)
    time.sleep(1.6)
    job.kill_rank(0)
    code, got = job.wait(120), job.stdout.split()[-2:]
    return (code, got) == (0, ["1", "1"]), f"code {code}, and the ranks had {got} alarms"


main(test)
