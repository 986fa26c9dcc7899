#!/usr/bin/env python3
# Bug M24.
"""gnuplot, which a shell stands in for, must find the files as they are when it is given each line."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (plotter := fresh(folder, "run") / "gnuplot").symlink_to("/bin/sh")
    job = Job(plotter.parent, "-n", 1, build(folder, "drives_filter.c"), "./gnuplot -s", 200)
    code, frames = job.wait(), (job.cwd / "frames").read_text().split()
    return (code, frames) == (0, ["0", "1"]), f"exit code {code} and the frames {frames}"


main(test)
