#!/usr/bin/env python3
# Bug M12.
"""What a rank appends to a file through a child that it reads from must be there once after a replay, or the job must not end with code 0."""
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
    return job.wait(40), (job.cwd / "trajectory").read_text().count("frame")


def test(folder):
    program = build(folder, "appends_through_child.c", "-DREADS")
    if (calm := run(folder, "calm", program, False)) != (0, 3):
        raise CannotRun(f"undisturbed, the exit code and frames were {calm}")
    code, frames = run(folder, "killed", program, True)
    return code not in (0, None) or frames == 3, f"after one lost rank: exit code {code} and {frames} frames; undisturbed: 3"


main(test)
