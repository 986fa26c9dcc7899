#!/usr/bin/env -S python3 -B
# Bug V1.
"""Locks must last as under stock MPICH if their file moves to the machine to be mapped, or if `mremap` or `MAP_FIXED` ends the mapping."""
import os
import tempfile
from pathlib import Path

from harness import Job, Pool, build, fresh, main


def test(folder: Path) -> tuple[bool, str]:
    program, wrong = build(folder, "locks_mapped_file.c"), []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        # UCX's own `mremap` drops the fifth argument.
        right = Job(fresh(folder, "stock"), "-n", 1, program, memory, stock=True, env={"UCX_MEM_EVENTS": "no"})
        right.wait()
        pools = {"the launcher's computer": None}
        if os.geteuid() == 0:
            pools["another computer"] = Pool(folder, 3, 1, setup=lambda _: "mount -t tmpfs none /dev/shm")
        for index, (place, pool) in enumerate(pools.items()):
            job = Job(fresh(folder, f"job{index}"), "-n", 1, program, memory, pool=pool)
            if job.wait() != 0 or job.stdout != right.stdout:
                wrong.append(f"on {place} it gave {job.stdout.splitlines()} for {right.stdout.splitlines()}: {job.last_words()}")
    return not wrong, "; ".join(wrong) or "each lock lasted as under stock MPICH"


main(test)
