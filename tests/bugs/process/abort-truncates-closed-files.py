#!/usr/bin/env python3
# Bug L3.
# Needs idle cores, since it writes over a gigabyte.
"""Files that other ranks had closed before a barrier must be whole when the job ends by MPI_Abort. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

RANKS, RECORDS = 16, 400


def short(cwd):
    sizes = [(cwd / f"restart.{rank}").stat().st_size for rank in range(1, RANKS)]
    shutil.rmtree(cwd)
    return [size for size in sizes if size != RECORDS << 16]


def test(folder):
    program = build(folder, "abort_after_dump.c")
    if stock(fresh(folder, "stock"), "-n", RANKS, program, RECORDS, 0) and short(folder / "stock"):
        raise CannotRun("stock MPICH left short files too")
    for attempt in range(3):
        job = Job(fresh(folder, f"run{attempt}"), "-n", RANKS, "--machines", 4, program, RECORDS, 0)
        if job.wait() is None or "all restart files are written" not in job.stdout:
            raise CannotRun(f"the job did not come to its abort: {job.stderr[-300:]}")
        if sizes := short(job.cwd):
            return False, (f"exit code {job.wait()} and 'all restart files are written', but {len(sizes)} of {RANKS - 1} closed files "
                           f"are short (the shortest has {min(sizes)} of {RECORDS << 16} bytes)")
    return True, "every closed file was whole after MPI_Abort, three times"


main(test)
