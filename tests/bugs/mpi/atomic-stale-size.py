#!/usr/bin/env python3
# Bug M10.
"""No fault. In atomic mode MPI_File_get_size never shows another rank's write until a message arrives."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 2, build("atomic-mode.c"), "size", seconds=100)
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if not job.last_line().startswith("size 4 "):
        bug(f"{job.last_line()}, 9 s after the other rank's write")
    holds(job.last_line())


main(test)
