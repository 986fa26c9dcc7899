#!/usr/bin/env python3
# Bug E141.
"""If a rank has joined its two streams, what its command has left running prints to the one that it has chosen."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

BODY = """char command[99];
    sprintf(command, "(until [ -e go%d ]; do sleep .05; done; echo late%d >&2) &", rank, rank);
    rank ? dup2(1, 2) : dup2(2, 1), system(command), put(rank ? "go1" : "go0", "");
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, model(folder, BODY))
    return (job.wait(), job.stdout) == (0, "late1\n") and "late0" in job.stderr, f"code {job.process.poll()} and {job.stdout!r}"


main(test)
