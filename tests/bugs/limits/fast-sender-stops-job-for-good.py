#!/usr/bin/env python3
# Bug Q1. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""Two models of 2 MB a rank are coupled one way by MPI_Send, and the receiving one is the slower. Nothing fails.
The sender runs ahead, each checkpoint copies its backlog three times, and the job pauses for good on disks that it has filled.

Each disk has 1,000 MiB, where docs/faults.md asks for 900: six times the ranks, 384 for logs, and 500 for a coordinator.
--control sends by MPI_Ssend, which waits for the receiver as MPI_Send does under MPICH."""
import time

from rig import CONTROL, Fault, Job, Pool, until, verdict


def main(steps=3500, patience=60):
    with Pool(6, 1, disk_mb=1000, options=["--cores", "1", "--memory", "256M"]) as pool:
        job = Job(pool, 6, pool.build("coupled.c"), steps, 1024, 40, *["ssend"] * CONTROL)
        while job.code() is None and time.time() < pool.born + 280:
            seen = len(job.lines())
            if not until(lambda seen=seen: len(job.lines()) > seen or job.code() is not None, patience, 0.5):
                image = max(e["image_bytes"] for e in job.events("saved")) / 2**20
                pool.say(f"images of {image:.1f} MiB; MiB used on the disks: {[pool.disk_used(name) for name in pool.alive]}")
                raise Fault(f"no step for {patience} s after step {10 * seen} of {steps}: {job.state()}")
        assert job.code() == 0 and len(job.lines()) == steps // 10, job.last_words()
        pool.say(job.lines()[-1])


if __name__ == "__main__":
    verdict(main)
