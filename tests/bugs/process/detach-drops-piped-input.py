#!/usr/bin/env python3
# Bug E175.
"""Rank 0 must read the pipe that `run --detach` was given."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model


def test(folder):
    pool, cwd = Pool(folder, 1, 1), fresh(folder, "run")
    program = model(folder, 'char text[32]; sprintf(text, "%ld", sum(stdin)), put("sum", text);')
    job = Job(cwd, "-n", 1, "--detach", program, pool=pool, stdin=subprocess.PIPE)
    job.process.communicate(b"40 2\n", 60)
    found = wait_for("the sum", lambda: (cwd / "sum").exists() and (cwd / "sum").read_text())
    job.attach(pool, waits=False)
    return (job.wait(), found) == (0, "42"), f"code {job.process.poll()} and the sum {found}"


main(test)
