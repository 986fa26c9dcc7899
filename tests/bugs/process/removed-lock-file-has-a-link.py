#!/usr/bin/env python3
# Bug M470.
"""On a named pool, and with an archive, an open file that has been removed must have no links. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "removes_lock_file.c")
    for name in ("named", "archived"):
        (fresh(folder, name) / "old").touch()
    (hold := folder / "archived" / "hold").touch()
    jobs = [Job(folder / "named", "-n", 3, program, pool=Pool(folder, 3, 1)),
            Job(folder / "archived", "-n", 3, "--archive", folder / "archive", "--archive-every", "1s",
                "--checkpoint-every", "1s", program)]
    # The undo log begins with the first set.
    jobs[1].until_event("archived")
    hold.unlink()
    results = [(job.wait(), job.stdout) for job in jobs]
    return results == [(0, "holding\n0 30\n")] * 2, f"the codes, an old file's links, and the counts of 30: {results}"


main(test)
