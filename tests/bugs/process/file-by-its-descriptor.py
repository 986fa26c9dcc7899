#!/usr/bin/env python3
# Bug M70.
"""/proc/self/fd/N must lead to the open file, from its start, as on Linux. A tmpfile() has no other name."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "".join(f"[first] 5\n[first second] 12\n[{target}] 0\n5\n[third] 5\n" for target in ("error", ""))


def test(folder):
    program = build(folder, "loses_name.c")
    if (oracle := stock(fresh(folder, "stock"), "-n", 1, program, "descriptor")) and oracle.stdout != RIGHT:
        raise CannotRun(f"stock MPICH printed {oracle.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 1, program, "descriptor")
    return (job.wait(), job.stdout) == (0, RIGHT), f"exit code {job.wait(0)}, {job.stdout!r}"


main(test)
