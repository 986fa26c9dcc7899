#!/usr/bin/env python3
# Bug E166.
"""A script starts a program whose shared library appends a line as it is loaded. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    library = build(folder, "library_log.cpp", "-shared", "-fPIC", "-DLIBRARY=3").rename(folder / "bin/liblog.so")
    program, script = build(folder, "library_log.cpp", library), folder / "bin/job.sh"
    script.write_text(f"#!/bin/sh\nexec {program}\n")
    script.chmod(0o755)
    job = Job(fresh(folder, "run"), "-n", 2, program if "--control" in sys.argv else script, stock="--stock" in sys.argv)
    code, lines = job.wait(), (job.cwd / "history").read_text().count("begun")
    return (code, lines) == (0, 2), f"code {code}, and two ranks have appended {lines} lines"


main(test)
