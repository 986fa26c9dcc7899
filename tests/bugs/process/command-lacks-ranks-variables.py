#!/usr/bin/env python3
# Bug E3.
"""A command has the variables that its rank was started with."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    words = ["--env", "GRID=fine", "env", "YEAR=2020", build(folder, "reports_by_name.c")]
    job = Job(fresh(folder, "run"), "-n", 2, *words, "echo $GRID $YEAR $MPI_LOCALRANKID")
    code, lines = job.wait(), sorted(job.stdout.splitlines())
    return code == 0 and lines == ["fine 2020 0"] * 2 + ["fine 2020 1"] * 2, f"exit code {code}, and stdout has {lines}"


main(test)
