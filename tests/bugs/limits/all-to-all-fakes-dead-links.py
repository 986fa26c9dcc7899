#!/usr/bin/env python3
# Bug Q6. Expected to fail.
# Needs idle cores, since it loads or times its pool.
"""One MPI_Alltoall that needs 17 s of each machine's link, as 20 GB do at 10 Gbit/s. Pings and roll calls queue
behind its bytes, so the job says that it is paused, and that sound machines cannot reach each other.

--control sends the same bytes over the same links, in 32 smaller calls."""
import time

from rig import CONTROL, Fault, Job, Pool, verdict


def main():
    with Pool(8, 3, disk_mb=2500, mbit=120, options=["--cores", "1", "--memory", "4G"]) as pool:
        job, peak = Job(pool, 24, pool.build("transpose.c"), 2, 4000, *[32] * CONTROL, options=["--checkpoint-every", "600s"]), 0
        while job.code() is None and time.time() < pool.born + 240:
            peak = max(peak, *(pool.memory(name)[0] for name in pool.alive))
            time.sleep(0.5)
        assert job.code() == 0 and job.lines() == ["step 0", "step 1"], job.last_words()
        reasons = [e["reason"] for e in job.events("paused") if "cannot reach" in e["reason"]]
        print(f"an agent's private memory has reached {peak} MiB")
        if reasons:
            raise Fault(f"the job says {len(reasons)} times that it is paused, as in: {reasons[0]}")


if __name__ == "__main__":
    verdict(main)
