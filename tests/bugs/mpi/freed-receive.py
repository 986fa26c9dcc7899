#!/usr/bin/env python3
# Bug M15.
"""No fault. A receive whose request was freed never gets its message, not even in MPI_Finalize."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 7, build("freed-receive.c"))
    words = job.read("stdout").split()
    if code != 0 or len(words) != 7:
        cannot(f"exit code {code}: {job.last_error()}")
    if words.count("42") < 7:
        bug(f"{7 - words.count('42')} of 7 ranks had not got their message after MPI_Finalize")
    holds("all 7 ranks had their message")


main(test)
