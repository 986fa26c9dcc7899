#!/usr/bin/env python3
# Bug M713.
"""A replay must go on although the threads of an OpenMP team come to their commands in another order."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "team_runs_commands.c", "-fopenmp")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", program)
    job.until("it holds", (job.cwd / "holding").exists)
    job.mark_replay()
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(), job.stdout
    return found == (0, "30\n"), f"it gave {found}: {job.last_words()}"


main(test)
