#!/usr/bin/env python3
# Bug H903.
"""A machine is lost. Both its holders and the machine that restores its ranks get SIGTERM, and the holders' connections break once.

Six ranks must leave by two links. The three are destroyed when a holder has since sent three checkpoints, and one and a half to spare."""
import json
import os
import signal
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within

STATE_MIB = 12
# Links that carry less than a MiB in so many seconds have nothing more to send.
IDLE = 5


def scenario(pool):
    pool.found(9, slots=2)
    job = pool.run(12, 10**9, 200000, f"mem={STATE_MIB}", options=["--checkpoint-every", "10s"])
    job.await_saved(12)
    lost, image = job.places()[4][0], job.events("saved")[-1]["image_bytes"]
    holders = job.copysets()[4] - {lost}

    def sent(name):
        return json.loads(sh("ip", "-n", pool.space(name), "-j", "-s", "link", "show", "eth0"))[0]["stats64"]["tx"]["bytes"]

    def await_sent(images):
        limits = {name: sent(name) + images * image for name in holders}
        while True:
            before = {name: sent(name) for name in holders}
            if within(IDLE, lambda: any(sent(name) > limits[name] for name in holders)) or all(sent(it) < before[it] + 2**20 for it in holders):
                return

    for name in holders:
        sh("tc", "-n", pool.space(name), "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "24mbit", "burst", "128k", "latency", "20ms")
    # A rank that makes no MPI call cannot move, so only its copy can save it.
    for machine, pid in job.places().values():
        if machine in holders:
            os.kill(pid, signal.SIGSTOP)
    pool.destroy(lost)
    restorer = need("a restore", lambda: [it["name"] for it in pool.machines() if 4 in it["ranks"] and it["name"] != lost])[0]
    leaving = holders | {restorer}
    for name in leaving:
        pool.agents[name].terminate()
    await_sent(0.5)
    for name in holders:
        sh("ss", "-N", pool.space(name), "--kill", "--tcp")
    await_sent(4.5)
    for name in leaving:
        pool.cut(name)
    for name in leaving:
        pool.destroy(name)
    is_back = within(60, lambda: {lost, *leaving}.isdisjoint(machine for machine, _ in job.places().values()))
    return bool(is_back and job.moves(60)), f"the job is {pool.job()}"


main(scenario)
