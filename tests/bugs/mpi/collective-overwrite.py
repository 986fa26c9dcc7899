#!/usr/bin/env python3
# Bug M10.
"""No fault. Of two collective writes through one view, the earlier lands last."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 2, build("collective-overwrite.c"))
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if job.last_line() != "0":
        bug(f"{job.last_line()} of 20 words in the file hold the earlier write")
    holds("every word holds the later write")


main(test)
