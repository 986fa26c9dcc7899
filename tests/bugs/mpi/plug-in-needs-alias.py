#!/usr/bin/env -S python3 -B
# Bug A300.
"""A lazily bound plug-in needs a library that is already loaded under another name. It must call that one, not a later one's function."""
import os

from harness import bug, build, cannot, holds, main, run


def library(name, *options):
    os.rename(build("plug-in-needs-alias.c", "gcc", "-shared", "-fPIC", "-Wl,-z,lazy", *options), name)
    return os.path.abspath(name)


def test():
    solver, other = library("libsolver.so.1", "-DORDER=1"), library("other.so", "-DORDER=2")
    os.symlink(solver, "libsolver.so")
    plug_in = library("plug-in.so", "-DPLUG_IN", "-L.", "-lsolver", f"-Wl,-rpath,{os.getcwd()}")
    program = build("plug-in-needs-alias.c", None, "-ldl")
    os.environ["HOLDFAST_LOCAL_PATHS"] = os.getcwd()
    for libraries, fail in ([other, plug_in], cannot), ([solver, other, plug_in], bug):
        job, code = run("-n", 1, program, *libraries)
        if (code, job.last_line()) != (0, "1"):
            fail(f"it ends with {code} and prints {job.last_line()!r}, where MPICH prints 1: {job.last_error()!r}")
    holds("the plug-in calls the library that it needs")


main(test)
