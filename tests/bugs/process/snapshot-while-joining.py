#!/usr/bin/env python3
# Bug M260.
"""A rank of which a snapshot is wanted before it joins must be saved only once it has handed its files over."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import os, time
log = open("{}/log", "w")
while os.path.exists("../late"): time.sleep(0.02)
exec(open("{}/reads_before_joining.py").read())
"""


def test(folder):
    cwd, local = fresh(folder, "run"), fresh(folder, "local")
    for name, text in {"restart": "0", "hold": "", "../late": "", "model.py": PROGRAM.format(local, HERE)}.items():
        (cwd / name).write_text(text)
    pool = Pool(folder, machines=4, slots=1, setup=lambda _: f"mount -t tmpfs local {local}")
    job = Job(cwd, "-n", 1, "--checkpoint-every", "3s", PYTHON, "model.py", pool=pool)
    job.until_event("accepted")
    # No event tells that a snapshot is wanted. If none is yet, the test only passes too easily.
    time.sleep(3.5)
    (cwd / "../late").unlink()
    job.until("it holds, and is saved", lambda: "holding" in job.stdout and job.events("saved"))
    pool.crash(job.where(0)["machine"])
    job.until_event("lost")
    (cwd / "hold").unlink()
    wait_for("the job's end, or a refusal", lambda: job.process.poll() is not None or "cannot open" in job.stderr)
    return (job.wait(0), job.stdout) == (0, "holding\ntotal 10\n"), f"exit code {job.wait(0)}; {job.last_words()}"


main(test)
