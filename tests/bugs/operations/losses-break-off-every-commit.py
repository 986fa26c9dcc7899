#!/usr/bin/env python3
# Bug H802.
"""On slow links, each rank in turn is killed as soon as the last has been restored, so that no generation finds all of them at
rest. The job must be archived all the same, and a restart from that set must give the right bytes."""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, Launcher, expected, main, need, sh

RANKS = 8


def scenario(pool):
    pool.found(RANKS, slots=1, options=["--patience", "10s"])
    archive = pool.folder / "archive"
    job = pool.run(RANKS, 10**9, 50000, "mem=4", "file", "clock", options=[*OFTEN, "--archive", archive, "--archive-every", "1s"])
    need("a first set", lambda: job.events("archived"))
    for name in pool.alive:
        sh("tc", "-n", pool.space(name), "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "32mbit", "burst", "128k", "latency", "20ms")
    began, struck = time.time(), []
    while not (sets := [it for it in job.events("archived") if it["time"] > began + 8]) and time.time() < began + 150:
        rank = len(struck) % RANKS
        struck.append((rank, job.places()[rank]))
        os.kill(job.places()[rank][1], signal.SIGKILL)
        need("a restore", lambda: job.places()[struck[-1][0]] != struck[-1][1])
    if not sets:
        return False, f"nothing was archived in 150 s, amid {len(struck)} kills"
    pool.ask("cancel", 1)
    job.wait(30)
    again = Launcher(pool, "restart", [archive], job.directory)
    need("the restarted job to print", lambda: again.lines() > 40 or again.code() is not None)
    text = (job.directory / "result").read_text()
    is_right = again.code() is None and expected(RANKS, text.count("\n") + 1).startswith(text)
    return is_right, f"restarted from a set that took {sets[0]['time'] - began:.0f} s, amid {len(struck)} kills: {again.said(1)}"


main(scenario)
