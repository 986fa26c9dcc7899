#!/usr/bin/env -S python3 -B
# Bug L17.
"""No rank has a descriptor by which it could write a job's file after the job's end, even if it asks for one as earlier releases allowed."""
import os

from harness import Job, build, fresh, main


def test(folder):
    os.environ.pop("HOLDFAST_DIRECT_WRITES", None)
    program, found = build(folder, "bulk_descriptor.c"), {}
    for value in ("unset", "local", "shared"):
        job = Job(fresh(folder, value), "-n", 1, program, env={} if value == "unset" else {"HOLDFAST_DIRECT_WRITES": value})
        found[value] = job.wait(), f"{job.cwd}/data\n" in job.stdout
    right = {"unset": (0, False), "local": (0, False), "shared": (0, False)}
    return found == right, f"the exit codes, and whether the rank had the file open: {found}"


main(test)
