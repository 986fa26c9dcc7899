#!/usr/bin/env python3
# Bug Q6.
"""One MPI_Alltoall that needs 11 s of each machine's link, as 14 GB do at 10 Gbit/s. Its bytes must wait in the logs. In the links
they would take the agents' own memory, and pings would queue behind them, so that sound machines seem not to reach each other.

--control sends the same bytes over the same links, in 32 smaller calls."""
from rig import CONTROL, Fault, Job, Pool, until, verdict


def main(machines=3, slots=4, block_kb=2500):
    with Pool(machines, slots, disk_mb=1000, mbit=60, options=["--cores", "1", "--memory", "4G", "--patience", "5s"]) as pool:
        before, growth = {name: pool.memory(name)[0] for name in pool.alive}, [0]
        job = Job(pool, machines * slots, pool.build("transpose.c"), 1, block_kb, *[32] * CONTROL, options=["--checkpoint-every", "600s"])
        until(lambda: growth.extend(pool.memory(name)[0] - before[name] for name in pool.alive) or job.code() is not None, 240, 0.5)
        assert job.code() == 0 and job.lines() == ["step 0"], job.last_words()
        reasons = [e["reason"] for e in job.events("paused") if "cannot reach" in e["reason"]]
        sent = slots * slots * (machines - 1) * block_kb >> 10
        words = f"an agent's private memory has grown by {max(growth)} MiB, to send {sent} MiB"
        if reasons or max(growth) > sent / 2:
            raise Fault(f"{words}; the job has paused for {reasons}")
        print(words)


if __name__ == "__main__":
    verdict(main)
