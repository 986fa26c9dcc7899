#!/usr/bin/env python3
# Bug M9.
"""A rank must outlive its loss although two of its threads, which do not use MPI, have written one file at once."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "two_writers.c", "-pthread")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(1)
    hold.unlink()
    holds = job.wait(12) == 0 and (job.cwd / "halves").read_text() == "a" * 200 + "b" * 200
    return holds, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
