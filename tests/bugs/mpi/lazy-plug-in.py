#!/usr/bin/env python3
# Bug C22. Expected to fail.
"""Ranks run under LD_BIND_NOW, so a library that names a missing function which it never calls does not load."""
import os
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run


def test():
    for name, is_defined in (("whole.so", 1), ("lazy.so", 0)):
        os.rename(build("lazy-plug-in.c", "gcc", "-shared", "-fPIC", "-Wl,-z,lazy", "-DPLUG_IN", f"-DALL_DEFINED={is_defined}"), name)
    program = build("lazy-plug-in.c", None, "-ldl")
    job, code = run("-n", 1, program, os.path.abspath("whole.so"))
    if (code, job.last_line()) != (0, "42"):
        cannot(f"a plug-in that lacks nothing does not work: {job.last_error()}")
    job, code = run("-n", 1, program, os.path.abspath("lazy.so"))
    if (code, job.last_line()) != (0, "42"):
        bug(f"the job ends with {code} and prints {job.last_line()!r}, where MPICH prints 42: {job.last_error()!r}")
    holds("the plug-in is loaded")


main(test)
