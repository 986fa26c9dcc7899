#!/usr/bin/env python3
# Bug E100.
"""A script goes on in its files where its program has ended."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'char line[2]; read(0, line, 2), close(0), read(3, line, 2), write(3, "x", 1);')
    job = Job(cwd, "-n", 1, script(cwd, f"seq 3 | tee both > deck; {{ {program}; cat; printf y >&3; }} < deck 3<> both; cat both"))
    return (job.wait(), job.stdout) == (0, "2\n3\n1\nxy3\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
