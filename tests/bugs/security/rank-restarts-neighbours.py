#!/usr/bin/env python3
# Bug X17.
"""A rank overwrites the memory that it shares with its agent. Another job's rank on that machine must not notice."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    pool, events = lab.pool(token=lab.token()), lab.home / "events"
    other = lab.start("run", *pool, "-n", 9, "--events", events, lab.probe, "await", "stop", cwd=lab.folder("home/other"))
    need(until(lambda: len(lab.events(events, "started")) == 9, 30), "the bystander did not start: " + other.text()[-300:])
    lab.start("run", *pool, "-n", 1, lab.probe, "stray")
    return ["the other job lost a machine"] * bool(until(lambda: lab.events(events, "lost"), 15))


main(test, "the other job went on undisturbed", users=[os.geteuid()])
