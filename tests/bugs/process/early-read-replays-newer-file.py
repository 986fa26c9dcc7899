#!/usr/bin/env python3
# Bug M13.
"""A Python whose script does not name mpi4py reads its restart file before MPI_Init, and rewrites it later. A replay must see the old one."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def run(folder, name, kill):
    cwd = fresh(folder, name)
    for file in ("restart", "hold"):
        (cwd / file).write_text("0")
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, HERE / "reads_before_joining.py",
              env={"UNSAVED": "1"})
    job.until("it holds", lambda: "holding" in job.stdout and (cwd / "restart").read_text() == "10")
    if kill:
        job.kill_rank(1)
    (cwd / "hold").unlink()
    job.wait(40)
    return job


def test(folder):
    if (calm := run(folder, "calm", False)).stdout != "holding\ntotal 20\n":
        raise CannotRun(f"the undisturbed run printed {calm.stdout!r}: {calm.last_words()}")
    job = run(folder, "killed", True)
    line = f"after one lost rank: exit code {job.wait(0)} and '{job.stdout.splitlines()[-1]}'; undisturbed: 'total 20'"
    return job.wait(0) == 0 and job.stdout == calm.stdout, line + (f" ({job.last_words()})" if job.wait(0) else "")


main(test)
