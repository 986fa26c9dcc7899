#!/usr/bin/env python3
# Bug L3.
"""Files that were closed before the program's own crash must be whole afterwards. No fault is injected."""
import sys
sys.dont_write_bytecode = True
import resource
from harness import *

RANKS, SIZE = 4, 1000000


def sizes(job):
    return [(job.cwd / f"restart.{rank}").stat().st_size for rank in range(RANKS)]


def test(folder):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    program = build(folder, "ends_badly.c")
    control = stock(fresh(folder, "stock"), "-n", RANKS, program, "crash")
    if control and sizes(control) != [SIZE] * RANKS:
        raise CannotRun("stock MPICH left short files too")
    for attempt in range(20):
        job = Job(fresh(folder, f"run{attempt}"), "-n", RANKS, "--machines", 4, program, "crash")
        if job.wait() is None or "SIGABRT" not in job.stderr:
            raise CannotRun(f"the job did not end by its crash: {job.last_words()}")
        if sizes(job) != [SIZE] * RANKS:
            return False, f"in run {attempt + 1}, files that were closed with {SIZE} bytes before the crash have {sizes(job)}"
    return True, "every closed file was whole after the crash, twenty times"


main(test)
