#!/usr/bin/env python3
# Bug Q4.
# Needs idle cores, since it loads or times its pool.
"""Rank 0 takes a field of 1 MiB a step from each of four members, by MPI_ANY_SOURCE and the step's tag. While it
waits for the slowest, it takes all later fields of the others into its own heap, which no budget counts. Nothing limits
the memory here, so nothing is killed. --control sends by MPI_Ssend, which waits as MPI_Send does under MPICH."""
import contextlib
import re
import time
from pathlib import Path

from rig import CONTROL, Fault, Job, Pool, verdict


def heap(pid):
    with contextlib.suppress(OSError, TypeError):
        if Path(f"/proc/{pid}/comm").read_text() == "members\n":
            return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10
    return 0


def main(memory=256):
    with Pool(5, 1, disk_mb=4000, options=["--cores", "1", "--memory", f"{memory}M"]) as pool:
        job, peak = Job(pool, 5, pool.build("members.c"), 600, 1024, 40, *["ssend"] * CONTROL), 0
        while job.code() is None and time.time() < pool.born + 200:
            peak = max(peak, 0, *map(heap, pool.pids(pool.alive)))
            time.sleep(0.3)
        words = f"a rank with a buffer of 1 MiB has grown to {peak} MiB, on a machine of {memory}"
        if peak > memory:
            raise Fault(words)
        assert job.code() == 0 and peak, job.last_words()
        print(words)


if __name__ == "__main__":
    verdict(main)
