#!/usr/bin/env python3
# Bug M770.
"""A replay must end although a pool with `maxtasksperchild` has the time to replace a worker, which at first it had not."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    program = sys.executable, HERE / "starts_children.py", "renewed_workers"
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", *program)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(7), job.stdout
    return found == (0, "done\n"), f"it gave {found}: {job.last_words()}"


main(test)
