#!/usr/bin/env python3
# Bug E170.
"""A rank's stdout must still lead to its log after `wordexp` has run a command. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    path = "run-$((1))" if "--control" in sys.argv else "run-$(echo 1)"
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "expands_path.c"), path, stock="--stock" in sys.argv)
    code, log = job.wait(), (job.cwd / "log").read_text()
    return (code, log) == (0, "begun\nresults go to run-1\n"), f"code {code}, the log has {log!r} and stdout {job.stdout!r}"


main(test)
