#!/usr/bin/env python3
# Bug E42.
"""What a command has left running must print to its rank's redirected stdout."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("(sleep 1; echo result; touch done) &"), await("done"), puts("end");')
    job = Job(cwd, "-n", 1, script(cwd, f"exec {program} > log"))
    found = (job.wait(), (cwd / "log").read_text(), job.stdout)
    return found == (0, "result\nend\n", ""), f"the code, the log and stdout are {found}"


main(test)
