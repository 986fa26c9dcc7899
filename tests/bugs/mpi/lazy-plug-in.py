#!/usr/bin/env python3
# Bug C22.
"""Ranks run under LD_BIND_NOW. A library that names a missing function must load all the same, and find it once it is there."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, bug, build, cannot, holds, main, run


def library(name, *options):
    os.rename(build("lazy-plug-in.c", "gcc", "-shared", "-fPIC", "-Wl,-z,lazy", *options), name)
    return os.path.abspath(name)


def test():
    whole, lazy = (library(name, "-DPLUG_IN", f"-DALL_DEFINED={it}") for name, it in (("whole.so", 1), ("lazy.so", 0)))
    eager, solver = library("eager.so", "-DPLUG_IN", "-DALL_DEFINED=0", "-Wl,-z,now"), library("solver.so", "-DSOLVER")
    program = build("lazy-plug-in.c", None, "-ldl")
    job, code = run("-n", 1, program, whole)
    if (code, job.last_line()) != (0, "42"):
        cannot(f"a plug-in that lacks nothing does not work: {job.last_error()}")
    for arguments, wanted in ([lazy], "42"), ([lazy, "local", solver], "42"), ([lazy, "now"], "21"), ([eager], "21"):
        job, code = run("-n", 1, program, *arguments)
        if (code, job.last_line()) != (0, wanted):
            bug(f"with {arguments} it ends with {code} and prints {job.last_line()!r}, where MPICH prints {wanted}: {job.last_error()!r}")
    job, code = run("-n", 1, program, lazy, "call")
    if code != 127 or "undefined symbol: optional_solver" not in job.read("stderr"):
        bug(f"a call of the missing function ends the job with {code}: {job.last_error()!r}")
    job = Job("--checkpoint-every", "1s", "-n", 1, program, lazy, "global", solver)
    job.expect("ready")
    job.until(lambda: job.events("saved"), 30)
    job.kill(0)
    Path(job.path("go")).touch()
    if (code := job.finish(60), job.last_line()) != (0, "70"):
        bug(f"with a solver that is loaded later it ends with {code} and prints {job.last_line()!r}: {job.last_error()!r}")
    holds("the plug-in is loaded")


main(test)
