#!/usr/bin/env python3
# Bug K7.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""An agent gets SIGTERM while its rank's holders have slow links. It must stay until the rank's new machine has its own copy."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, size


def scenario(pool):
    pool.found(4, slots=1)
    job = pool.run(1, 10**9, 50000, "mem=40", options=["--checkpoint-every", "25s"])
    job.await_saved(1)
    host, copyset = job.places()[0][0], job.copysets()[0]
    for holder in copyset - {host}:
        sh("tc", "-n", pool.space(holder), "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "32mbit", "burst", "128k", "latency", "20ms")
    pool.agents[host].terminate()
    need("the agent to exit", lambda: pool.agents[host].poll() is not None, 110)

    def has_image(name):
        return any(size(it) > 1 << 20 for it in (pool.folder / name).glob("parcels/1-0-*") if not it.suffix)

    copies = sum(has_image(name) for name in pool.alive if name != host)
    return copies == 3, f"when the agent exited, {copies} other machines had the checkpoint"


main(scenario)
