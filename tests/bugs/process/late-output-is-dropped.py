#!/usr/bin/env python3
# Bug E5.
"""What a script or a command has left running still prints to the job's stdout."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    cwd, program = fresh(folder, "run"), build(folder, "reports_by_name.c")
    (cwd / "job.sh").write_text(f"#!/bin/sh\n(sleep 3; echo script) &\nexec '{program}' '(sleep 1; echo command) &'\n")
    (cwd / "job.sh").chmod(0o755)
    job = Job(cwd, "-n", 1, cwd / "job.sh")
    code, lines = job.wait(), sorted(job.stdout.splitlines())
    return code == 0 and lines == ["command", "command", "script"], f"exit code {code}, and stdout has {lines}"


main(test)
