#!/usr/bin/env python3
# Bug M9.
"""Under MPI_THREAD_MULTIPLE one thread may write to a file that ranks share while another sends. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "write_while_sending.c", "-pthread")
    control = stock(fresh(folder, "stock"), "-n", 2, program, "output")
    if control and control.stdout != "done\n":
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    if (own := Job(fresh(folder, "own"), "-n", 2, program, "output.%d")).wait(20) != 0:
        raise CannotRun(f"the control, with a file for each rank, failed: {own.last_words()}")
    for attempt in range(5):
        job = Job(fresh(folder, f"shared{attempt}"), "-n", 2, program, "output")
        if job.wait(20) != 0:
            return False, (f"run {attempt + 1}, with one shared file, has not ended well after 20 s (exit code {job.wait(0)}, "
                           f"{len(job.events('paused'))} paused events); with a file for each rank it ends at once")
    return True, "five runs ended"


main(test)
