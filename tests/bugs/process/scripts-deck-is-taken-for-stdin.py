#!/usr/bin/env python3
# Bug E40.
"""Each rank reads its script's `< deck`, although the launcher's stdin is that file too."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, r'printf("%ld\n", sum(stdin));')
    (cwd / "deck").write_text("1\n2\n3\n4\n")
    job = Job(cwd, "-n", 2, script(cwd, f"read line; exec {program} < deck"), stdin=(cwd / "deck").open())
    return (job.wait(), job.stdout) == (0, "10\n10\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
