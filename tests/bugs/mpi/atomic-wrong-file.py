#!/usr/bin/env python3
# Bug M10.
"""No fault. In atomic mode each access opens the file again by its name, which may by then be another file's."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 2, build("atomic-mode.c"), "rename")
    if "bytes" not in job.last_line():
        cannot(f"exit code {code}: {job.last_error()}")
    if job.last_line() != "8 bytes in the open file, 0 in the other":
        bug(f"every call succeeded, and there are {job.last_line()}")
    holds(job.last_line())


main(test)
