#!/usr/bin/env python3
# Bug M472.
"""A program must make its files under its script's `umask`. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    os.umask(0o022)
    script = folder / "job.sh"
    script.write_text(f"#!/bin/sh\numask 077\nexec {compile_cases(folder)} copied\n")
    script.chmod(0o755)
    job = Job(fresh(folder, "run"), "-n", 1, script)
    code, mode = job.wait(), (job.cwd / "copy").stat().st_mode & 0o777
    return (code, mode) == (0, 0o600), f"exit code {code}, and mode {mode:o}"


main(test)
