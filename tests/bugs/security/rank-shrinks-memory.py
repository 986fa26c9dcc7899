#!/usr/bin/env python3
# Bug X8.
"""A rank truncates the memory that it shares with its agent. The kernel must refuse that."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    job = lab.start("run", *lab.pool(token=lab.token()), "-n", 1, lab.probe, "shrink")
    dead = lambda: [agent for agent in lab.agents if agent.poll() is not None]
    until(lambda: job.poll() is not None or dead(), 60)
    need(dead() or job.poll() == 0, "the job did not end: " + job.text()[-300:])
    return [f"{len(dead())} agents died"] * bool(dead())


main(test, "the shared memory keeps its size", users=[os.geteuid()])
