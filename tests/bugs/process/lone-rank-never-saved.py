#!/usr/bin/env python3
# Bug L57.
"""A job of one rank sends to itself and reduces at each step. It must be saved, as it is with two ranks, and go on from there."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    words = "-n", 1, "--checkpoint-every", "500ms", build(folder, "../power/scribbler.c")
    job = Job(fresh(folder, "run"), *words, 100000, "-")
    job.until("a checkpoint, or many steps", lambda: job.events("saved") or job.stdout.count("\n") >= 120)
    if not job.events("saved"):
        return False, f"no checkpoint in {len(job.stdout.splitlines())} steps"
    job.kill_rank(0)
    steps = job.stdout.count("\n") + 10
    control = Job(fresh(folder, "control"), *words, steps, "-")
    job.until("it goes on", lambda: job.stdout.count("\n") >= steps)
    holds = control.wait() == 0 and job.stdout.splitlines()[:steps] == control.stdout.splitlines()[:steps]
    return holds, f"it was saved and lost, and its first {steps} steps are {'right' if holds else 'wrong'}"


main(test)
