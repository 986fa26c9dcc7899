#!/usr/bin/env python3
# Bug L57. Expected to fail.
"""A job of one rank sends to itself and reduces at each step. It must be saved, as it is with two ranks."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, "--checkpoint-every", "500ms", build(folder, "../power/scribbler.c"), 100000, "-")
    job.until("a checkpoint, or many steps", lambda: job.events("saved") or job.stdout.count("\n") >= 120)
    return bool(job.events("saved")), f"{len(job.events('saved'))} checkpoints in {len(job.stdout.splitlines())} steps"


main(test)
