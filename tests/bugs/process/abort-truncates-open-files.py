#!/usr/bin/env python3
# Bug L3.
"""What other ranks had written before a barrier must be in their files when the job ends by MPI_Abort, closed or not."""
import sys
sys.dont_write_bytecode = True
from harness import *

RANKS, SIZE = 16, 20 << 20


def test(folder):
    job = Job(fresh(folder, "run"), "-n", RANKS, "--machines", 4, build(folder, "ends_with_open_files.c"), "abort")
    if job.wait() is None or "MPI_Abort" not in job.stderr:
        raise CannotRun(f"the job did not come to its abort: {job.last_words()}")
    sizes = [(job.cwd / f"log.{rank}").stat().st_size for rank in range(RANKS) if rank != 1]
    return set(sizes) == {SIZE}, f"the shortest file has {min(sizes)} of {SIZE} bytes"


main(test)
