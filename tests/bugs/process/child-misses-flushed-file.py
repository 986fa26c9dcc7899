#!/usr/bin/env python3
# Bug M12.
"""A child must see what any rank has flushed before it, and a filter that is never closed must get its input. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, build(folder, "child_reads_open_file.c"))
    return job.wait() == 0 and (job.cwd / "filtered").read_text() == "LAST\n", f"exit code {job.wait(0)}"


main(test)
