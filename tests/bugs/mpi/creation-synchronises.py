#!/usr/bin/env python3
# Bug C12.
"""No rank may have a new communicator before all have asked for it. FEniCSx's probes took a later round's messages, and hung."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, holds, main, run


def test():
    job, code = run("-n", 2, build("creation-synchronises.c"))
    if (code, job.last_line()) != (0, "0 early"):
        bug(f"the job ends with {code}, and prints {job.last_line()!r}: {job.last_error()}")
    holds("nothing that is sent after a creation comes before it")


main(test)
