#!/usr/bin/env python3
# Bug M31.
"""A checkpoint must give no memory to the part of a mapping that lies beyond the end of its file."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "process_state.c")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "500ms", program, "oversized")
    job.until("it holds", lambda: "holding" in job.stdout)
    before = len(job.events("saved", rank=1))
    job.until("checkpoints", lambda: len(job.events("saved", rank=1)) >= before + 2)
    job.kill_rank(1)
    hold.unlink()
    return job.wait() == 0 and job.stdout == "holding\n7\n", f"exit code {job.wait(0)} and {job.stdout!r}"


main(test)
