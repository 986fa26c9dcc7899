#!/usr/bin/env python3
# Bug M11.
"""Record locks and flock must exclude as Linux's do, outlast their rank's process, and end with a close or an exit."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "holding\n011001010"


def test(folder):
    program = build(folder, "takes_locks.c")
    control = stock(fresh(folder, "stock"), "-n", 2, program)
    if control and control.stdout != RIGHT:
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, program)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    hold.unlink()
    return job.wait() == 0 and job.stdout == RIGHT, f"exit code {job.wait(0)} and {job.stdout!r} for {RIGHT!r}"


main(test)
