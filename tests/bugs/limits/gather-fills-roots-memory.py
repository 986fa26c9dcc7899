#!/usr/bin/env python3
# Bug Q3.
# Needs idle cores, since it loads or times its pool.
"""199 ranks each send 4 MiB to rank 0, which takes them in turn into one buffer. Rank 0's machine must not keep
each sender's in memory, which is three times all that the machine has. Nothing limits the memory here, so nothing
is killed. --control has each rank send only when it is asked to."""
import time

from rig import CONTROL, Fault, Job, Pool, until, verdict


def main(memory=256):
    with Pool(10, 20, disk_mb=1600, options=["--cores", "1", "--memory", f"{memory}M", "--patience", "5s"]) as pool:
        job, peak, end = Job(pool, 200, pool.build("slabs.c"), 1, 4096, *["asks"] * CONTROL), 0, time.time() + 200
        assert until(lambda: 0 in job.places(), 60), "no start"
        root = job.places()[0]
        while job.code() is None and time.time() < end:
            peak = max(peak, pool.memory(root)[1])
            time.sleep(0.1)
        assert job.code() == 0 and (job.dir / "field").read_text().split() == list(map(str, range(1, 200))), job.last_words()
        words = f"messages took {peak} MiB of {root}'s memory; its budget is {memory // 4} MiB, and all its memory {memory}"
        if peak > memory:
            raise Fault(words)
        print(words)


if __name__ == "__main__":
    verdict(main)
