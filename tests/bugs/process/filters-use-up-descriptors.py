#!/usr/bin/env python3
# Bug M790.
"""A job must be able to have 150 filters open under a hard limit of 1,024 descriptors."""
import resource
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "opens_many_filters.c")
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    job = Job(fresh(folder, "run"), "-n", 1, program)
    code = job.wait()
    return code == 0 and job.stdout == "line\n" * 150 + "closed 150\n", f"code {code}, {job.stdout[-20:]!r}, {job.last_words()}"


main(test)
