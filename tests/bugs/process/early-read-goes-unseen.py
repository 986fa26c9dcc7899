#!/usr/bin/env python3
# Bug M13.
"""A replay must not go on to another answer with a file that Python reads before MPI_Init, and that has changed."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    cwd = fresh(folder, "run")
    for file in ("restart", "hold"):
        (cwd / file).write_text("0")
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, HERE / "reads_before_joining.py",
              env={"UNSAVED": "1"})
    job.until("it holds", lambda: "holding" in job.stdout and (cwd / "restart").read_text() == "10")
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    (cwd / "hold").unlink()
    is_right = job.stdout.endswith("total 20\n") if job.wait() == 0 else "before it joins the job have changed" in job.stderr
    return is_right, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
