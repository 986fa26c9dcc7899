#!/usr/bin/env python3
# Bug I12.
"""A rank must find the files in a job's folder under a glibc that does not export getdents64."""
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HERE, HOLDFAST, Job, Pool, fresh, main
from other_glibc import before_2_30


def test(folder):
    program = folder / "merges_parts"
    subprocess.run([HOLDFAST.parent / "mpicc", "-o", program, HERE / "merges_parts.c", *before_2_30()], check=True)
    job = Job(fresh(folder, "job"), "-n", 4, program, pool=Pool(folder, 3, 2))
    code, got = job.wait(120), job.stdout.strip()
    return (code, got) == (0, "4 parts, sum 10"), f"code {code} and {got!r} {job.last_words()}"


main(test)
