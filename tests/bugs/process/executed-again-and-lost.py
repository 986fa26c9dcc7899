#!/usr/bin/env python3
# Bug M42.
"""A program that has executed itself again must replay from its start, and then from a checkpoint."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "3s", build(folder, "executes_itself.c"))
    wait_for("the job to hold", lambda: "holding" in job.stdout or job.process.poll() is not None)
    if job.process.poll() is None:
        job.kill_rank(1)
        saved = len(job.events("saved", rank=1))
        job.until("a checkpoint", lambda: len(job.events("saved", rank=1)) > saved)
        job.kill_rank(1)
    hold.unlink()
    code, lines = job.wait(), sorted((job.cwd / "log").read_text().split())
    return (code, lines) == (0, ["before"] * 2 + ["child"] * 2), f"exit code {code} and {lines}: {job.last_words()}"


main(test)
