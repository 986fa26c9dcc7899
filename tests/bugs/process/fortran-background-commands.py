#!/usr/bin/env python3
# Bug M54.
"""Fortran's commands with wait=.false. must take effect once although their rank replays, and the last must not be cut off."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", build(folder, "starts_in_background.f90"))
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    found = outcome(job)
    return found == (0, "", "first\n", "last\n"), f"it gave {found}: {job.last_words()}"


main(test)
