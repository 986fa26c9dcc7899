#!/usr/bin/env python3
# Bug Q17. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""The agents run under `ulimit -v` of 16 GiB, and each of eight ranks on a machine swaps 450 MiB with its neighbours.
No rank comes near the limit, but together they use up the machine's shared memory. The job ends, and the program is said to
have overwritten that. --control swaps the same bytes in ten steps."""
from rig import CONTROL, Fault, Job, Pool, until, verdict


def main():
    steps, limits = 10 if CONTROL else 1, [f"--as={16 << 30}"]
    with Pool(2, 8, disk_mb=4000, options=["--cores", "1", "--patience", "5s"], limits=limits) as pool:
        job = Job(pool, 8, pool.build("swap.c"), 450 // steps, steps, options=["--checkpoint-every", "600s"])
        until(lambda: job.code() is not None, 150)
        if "overwritten" in job.err.read_text():
            raise Fault(f"code {job.code()}: {job.last_words(1)}")
        assert job.code() == 0 and len(job.lines()) == steps, job.last_words()


if __name__ == "__main__":
    verdict(main)
