#!/usr/bin/env python3
# Bug M52.
"""A job must end although a child, which has its rank's stdout, ends only when the rank has. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, HERE / "starts_children.py", "outlives")
    job.until("the rank has printed", lambda: job.stdout)
    code = job.wait(8)
    return code == 0, f"exit code {code}: {job.last_words()}"


main(test)
