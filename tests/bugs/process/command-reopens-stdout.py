#!/usr/bin/env python3
# Bug M652.
"""A command that opens `/dev/stdout` or `/dev/stderr` loses none of its output. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

COMMAND = "seq 100000; echo second > /dev/stdout; echo third; echo early >&2; echo late > /dev/stderr"
EXPECTED = ("".join(f"{number}\n" for number in range(1, 100001)) + "second\nthird\n") * 2


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "reports_by_name.c"), COMMAND)
    code, errors = job.wait(), [line for line in job.stderr.splitlines() if not line.startswith("holdfast:")]
    holds = code == 0 and job.stdout == EXPECTED and errors == ["early", "late"] * 2
    return holds, f"exit code {code}, stdout is {'whole' if job.stdout == EXPECTED else 'garbled'}, and stderr has {errors}"


main(test)
