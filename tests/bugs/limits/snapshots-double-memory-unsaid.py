#!/usr/bin/env python3
# Bug Q8. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""A rank takes five eighths of its machine's memory, as the brief's 20 GB do of 32. The job is admitted without a word,
and its first checkpoint takes as much again. Nothing limits the memory here, so nothing is killed.

--control has the rank take a quarter."""
import re
from pathlib import Path

from rig import CONTROL, Fault, Job, Pool, verdict


def main(memory=1024):
    state = memory // 4 if CONTROL else memory * 5 // 8
    with Pool(3, 1, disk_mb=6000, options=["--cores", "1", "--memory", f"{memory}M"]) as pool:
        job = Job(pool, 1, pool.build("large.c"), state, options=["--checkpoint-every", "5s"])
        assert job.is_saved(90), job.last_words()
        machine = job.places()[0]
        statuses = (Path(f"/proc/{pid}/status").read_text() for pid in pool.pids([machine]))
        rank = max(int(re.search(r"RssAnon:\s+(\d+)", status)[1]) >> 10 for status in statuses)
        snapshot = pool.memory(machine)[2]
        words = f"{machine} has {memory} MiB; its rank takes {rank}, and the snapshot {snapshot} more"
        if rank + snapshot > memory and "memory" not in job.err.read_text():
            raise Fault(f"{words}, and nothing is said")
        print(words)


if __name__ == "__main__":
    verdict(main)
