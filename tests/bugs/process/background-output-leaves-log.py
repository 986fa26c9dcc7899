#!/usr/bin/env python3
# Bug E42.
"""What a command has left running prints to its rank's log, and not to the job's stdout, also through a change of launcher."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = 'system("(until [ -e go ]; do sleep 0.05; done; echo result; echo noise >&2) & echo begun"), put("holding", ""), await("go");'


def test(folder):
    program, found = model(folder, BODY), []
    for name, pool in ("local", None), ("named", Pool(folder, 1, 1)):
        job = Job(cwd := fresh(folder, name), "-n", 1, script(cwd, f"exec {program} > log 2> /dev/null"), pool=pool)
        job.until("it holds", (cwd / "holding").exists)
        if pool:
            job.attach(pool)
        (cwd / "go").touch()
        found.append((job.wait(), (cwd / "log").read_text(), job.stdout, "noise" in job.stderr))
    return found == [(0, "begun\nresult\n", "", False)] * 2, f"the code, the log, stdout and noise on stderr are {found}"


main(test)
