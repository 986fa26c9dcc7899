#!/usr/bin/env python3
# Bug R41.
"""What Python's command appends to a file before it joins the job must be there once after a replay."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = f"""
import os
os.system("echo started >> diary")
exec(open("{HERE}/reads_before_joining.py").read())
"""


def test(folder):
    cwd = fresh(folder, "run")
    for name, text in {"restart": "0", "hold": "", "model.py": PROGRAM}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py")
    job.until("it holds", lambda: "holding" in job.stdout and (cwd / "restart").read_text() == "10")
    job.kill_rank(1)
    (cwd / "hold").unlink()
    code, lines = job.wait(20), (cwd / "diary").read_text().count("\n")
    return (code, lines) == (0, 2), f"two ranks, of which one was lost, appended {lines} lines; exit code {code}"


main(test)
