#!/usr/bin/env python3
# Bug I3.
"""A rank that moves amid a wait, to a machine that was booted later, must still serve an MPI_Ssend behind another message."""
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import CannotRun, Job, Pool, build, fresh, main

MACHINES, STEPS = 4, 100


def test(folder):
    # Each machine has been up for a day less than the one before it.
    pool = Pool(folder, 3, 1, setup=lambda index: f'set -- unshare --time --monotonic={(MACHINES - index) * 86400} "$@"')
    job = Job(fresh(folder, "job"), "-n", 3, build(folder, "hidden_ssend.c"), STEPS, pool=pool)
    job.until("the first step", lambda: job.stdout)
    old = job.where(0)["machine"]
    pool.add()
    job.until("the new machine", lambda: len(pool.status().get("machines", [])) == MACHINES)
    pool.move(job, 0)
    if job.where(0)["machine"] < old:
        raise CannotRun("the rank moved to an older machine")
    code, lines = job.wait(100), job.stdout.splitlines()
    return (code, lines) == (0, [f"{i} {i} {i}" for i in range(STEPS)]), f"code {code} after {len(lines)} of {STEPS} steps"


if subprocess.run(["unshare", "--mount", "--time", "true"], capture_output=True, check=False).returncode:
    print("SKIPPED: this needs time namespaces")
    sys.exit(77)
main(test)
