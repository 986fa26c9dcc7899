#!/usr/bin/env python3
# Bug R113. Expected to fail.
"""A folder that the job has removed after a set must seem the same folder after a restart from that set."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    (cwd / "hold").touch(), (cwd / "wait").touch(), fresh(cwd, "scratch")
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "1s", "--archive", archive, "--archive-every", "600s", build(folder, "removes_folder.c"))
    job.until_event("archived")
    # While it is open, no new folder gets its number.
    os.open(cwd / "scratch", os.O_RDONLY)
    (cwd / "hold").unlink()
    job.until("the folder has gone", lambda: not (cwd / "scratch").exists())
    stop(job.process)
    (cwd / "wait").unlink()
    restart = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, timeout=120, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    return restart.returncode == 0, f"the restart's code is {restart.returncode}: {restart.stderr[-100:]!r}"


main(test)
