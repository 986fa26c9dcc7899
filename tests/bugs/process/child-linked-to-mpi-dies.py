#!/usr/bin/env python3
# Bug M640.
"""A rank's child that is linked against MPI, or whose script names mpi4py, must run if it never starts MPI."""
import sys
sys.dont_write_bytecode = True
from harness import *

SCRIPT = "if False:\n    import mpi4py\nprint('script')\n"


def test(folder):
    program, cwd = build(folder, "runs_linked_tool.c"), fresh(folder, "run")
    (cwd / "tool.py").write_text(SCRIPT), (cwd / "hold").touch()
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", program, f"{program}; {sys.executable} tool.py")
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(0)
    (cwd / "hold").unlink()
    found = job.wait(), job.stdout
    return found == (0, "holding\ninitialized 0\nscript\n"), f"the code and the output: {found}"


main(test)
