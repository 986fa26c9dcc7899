#!/usr/bin/env python3
# Bug M13.
"""A replay must load the library that was first loaded, although the job has since rebuilt it."""
import sys
sys.dont_write_bytecode = True
from harness import *


def run(folder, name, program, kill):
    (hold := fresh(folder, name) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    if kill:
        job.kill_rank(1)
    hold.unlink()
    job.wait(40)
    return job


def test(folder):
    program = build(folder, "generated_kernel.c", "-ldl")
    if (calm := run(folder, "calm", program, False)).stdout != "holding\ntotal 101\n":
        raise CannotRun(f"the undisturbed run printed {calm.stdout!r}: {calm.last_words()}")
    job = run(folder, "killed", program, True)
    line = f"after one lost rank: exit code {job.wait(0)} and '{job.stdout.splitlines()[-1]}'; undisturbed: 'total 101'"
    return job.wait(0) == 0 and job.stdout == calm.stdout, line


main(test)
