#!/usr/bin/env python3
# Bug M1.
"""No fault. Two programs of one job with different --wdir each get a shared file pointer of their own."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, folder, path = build("shared-pointer-wdir.c"), os.path.abspath("io"), os.path.abspath("records.dat")
    os.mkdir(folder)
    job, code = run("--allow-write", os.getcwd(), "-n", 1, program, path, ":", "-n", 1, "--wdir", folder, program, path)
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if job.last_line() != "20 of 20 records":
        bug(f"every call succeeded, and the file has {job.last_line()}")
    holds("the file has " + job.last_line())


main(test)
