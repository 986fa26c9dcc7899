#!/usr/bin/env python3
# Bug M15.
"""What rank 0's script prepares before it starts the program must be there for every rank after MPI_Init, as it is under MPICH.
No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "holding\ntotal 4004\n"


def test(folder):
    program, script = build(folder, "resumes.c"), folder / "job.sh"
    script.write_text(f'#!/bin/sh\nif [ "$PMI_RANK" = 0 ]; then sleep 1; echo 1000 > restart.txt; fi\nexec {program}\n')
    script.chmod(0o755)
    control = stock(fresh(folder, "stock"), "-n", 4, script)
    if control and control.stdout != RIGHT:
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 4, script)
    holds = job.wait() == 0 and job.stdout == RIGHT
    return holds, f"exit code {job.wait(0)} and '{job.stdout.strip().split(chr(10))[-1]}'; MPICH gives 'total 4004'"


main(test)
