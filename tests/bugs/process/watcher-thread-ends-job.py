#!/usr/bin/env python3
# Bug M9. Expected to fail.
"""A rank must outlive its loss although timing has decided how often one of its threads looked for a file."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "watches_for_stop.c", "-pthread"))
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(1)
    hold.unlink()
    return job.wait(12) == 0, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
