#!/usr/bin/env python3
# Bug E105.
"""A program shares its position in a log with a process that its script has started in another session."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = 'puts("first"), fflush(stdout), put("first", ""), await("second"), puts("last");'
MONITOR = "sh -c 'touch begun; for i in $(seq 600); do [ -e first ] || sleep .1; done; echo load; touch second'"


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"exec > log; setsid -f {MONITOR}; until [ -e begun ]; do sleep .05; done; {model(folder, BODY)}"))
    found = (job.wait(), (cwd / "log").read_text())
    return found == (0, "first\nload\nlast\n"), f"the code and the log are {found}"


main(test)
