#!/usr/bin/env python3
# Bug B13.
"""Threads from thrd_create must be able to use MPI at once."""
import sys

sys.dont_write_bytecode = True
from harness import Job, Pool, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 2, build(folder, "c11_threads.c", "-pthread"), pool=Pool(folder, 3, 2))
    code, got = job.wait(60), job.stdout.strip()
    return (code, got) == (0, "-4950 -5050"), f"code {code} and {got!r}"


main(test)
