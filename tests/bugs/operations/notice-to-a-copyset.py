#!/usr/bin/env python3
# Bug H900.
"""A rank's machine and both holders get SIGTERM, and each has sent no more than 1.6 times its state when it is destroyed.

That is enough for one copy of every rank, but only if nothing else is sent first."""
import json
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within

STATE_MIB = 24


def sent(pool, name):
    return json.loads(sh("ip", "-n", pool.space(name), "-j", "-s", "link", "show", "eth0"))[0]["stats64"]["tx"]["bytes"]


def scenario(pool):
    pool.found(9, slots=1)
    job = pool.run(6, 10**9, 200000, f"mem={STATE_MIB}", options=["--checkpoint-every", "10s"])
    job.await_saved(6)
    leaving = job.copysets()[0]
    for name in leaving:
        sh("tc", "-n", pool.space(name), "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "24mbit", "burst", "128k", "latency", "20ms")
    limits = {name: sent(pool, name) + 1.6 * job.events("saved")[-1]["image_bytes"] for name in leaving}
    for name in leaving:
        pool.agents[name].terminate()
    need("the links to carry that", lambda: any(sent(pool, name) > limit for name, limit in limits.items()))
    for name in leaving:
        pool.cut(name)
    for name in leaving:
        pool.destroy(name)
    within(60, lambda: {event["machine"] for event in job.events("lost")} >= leaving)
    is_back = within(60, lambda: leaving.isdisjoint(machine for machine, _ in job.places().values()))
    return bool(is_back and job.moves(60)), f"the job is {pool.job()}"


main(scenario)
