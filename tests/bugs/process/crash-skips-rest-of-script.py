#!/usr/bin/env python3
# Bug E9.
"""After its program's crash a script runs on, once, and learns the signal."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'puts("42"), fflush(stdout), abort();')
    job = Job(cwd, "-n", 1, script(cwd, f"{program} > scratch\necho $?\nsleep 1\ncat scratch >> kept"))
    found = (job.wait(), job.stdout, (cwd / "kept").exists() and (cwd / "kept").read_text())
    return found == (134, "134\n", "42\n"), f"the code, stdout and the file are {found}"


main(test)
