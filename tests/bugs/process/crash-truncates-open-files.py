#!/usr/bin/env python3
# Bug L16.
"""What ranks had written before a barrier must be in their files when the job ends by the program's own crash, closed or not."""
import sys
sys.dont_write_bytecode = True
import resource
from harness import *

RANKS, SIZE = 8, 20 << 20


def test(folder):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    job = Job(fresh(folder, "run"), "-n", RANKS, "--machines", 4, build(folder, "ends_with_open_files.c"), "crash")
    if job.wait() is None or "SIGABRT" not in job.stderr:
        raise CannotRun(f"the job did not end by its crash: {job.last_words()}")
    sizes = [(job.cwd / f"log.{rank}").stat().st_size for rank in range(RANKS)]
    return set(sizes) == {SIZE}, f"files that were given {SIZE} bytes have {sizes}"


main(test)
