#!/usr/bin/env python3
# Bug M7.
"""A restore must not write below a thread's own signal stack of 8 KiB."""
import sys
sys.dont_write_bytecode = True
from harness import *


def run(folder, name, program, kill):
    (hold := fresh(folder, name) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "500ms", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    before = len(job.events("saved", rank=1))
    job.until("checkpoints", lambda: len(job.events("saved", rank=1)) >= before + 2)
    if kill:
        job.kill_rank(1)
    hold.unlink()
    return job.wait(40), job.stdout.replace("holding\n", "").strip()


def test(folder):
    program, right = build(folder, "small_signal_stack.c", "-fopenmp"), (0, "total 16384")
    calm, killed = run(folder, "calm", program, False), run(folder, "killed", program, True)
    if calm[0] == 9:
        raise CannotRun("this kernel refuses so small a signal stack")
    return calm == killed == right, f"exit code and output with checkpoints alone: {calm}; after a restore: {killed}; right: {right}"


main(test)
