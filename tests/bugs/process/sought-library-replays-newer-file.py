#!/usr/bin/env python3
# Bug M13.
"""A replay must load the library that the loader's search first found, although the job has since rebuilt it."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "sought_kernel.c", "-ldl"),
              env={"LD_LIBRARY_PATH": str(hold.parent)})
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(1)
    hold.unlink()
    return (job.wait(), job.stdout) == (0, "holding\ntotal 101\n"), f"exit code {job.wait(0)} and {job.stdout!r}"


main(test)
