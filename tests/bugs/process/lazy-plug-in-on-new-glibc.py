#!/usr/bin/env -S python3 -B
# Bug C22. Expected to fail.
"""On glibc 2.41 a plug-in that names a missing function does not load by RTLD_LAZY, so the program prints 21 for 42, with code 0."""
from subprocess import run

import other_glibc
from harness import HERE, CannotRun, Job, build, fresh, main

SOURCE = HERE.parent / "mpi/lazy-plug-in.c"


def outcome(cwd, program, is_whole):
    plug_in = cwd / "drag.so"
    run(["cc", "-O1", "-shared", "-fPIC", "-Wl,-z,lazy", "-DPLUG_IN", f"-DALL_DEFINED={is_whole:d}", SOURCE, "-o", plug_in], check=True)
    job = Job(cwd, "-n", 1, program, plug_in)
    return job.wait(), job.stdout


def test(folder):
    program = build(folder, SOURCE, "-ldl", *other_glibc.since_2_41())
    if (control := outcome(fresh(folder, "whole"), program, True)) != (0, "42\n"):
        raise CannotRun(f"with a plug-in that lacks nothing, the code and the output are {control}")
    if (found := outcome(fresh(folder, "lazy"), program, False)) not in (control, (0, "21\n")):
        raise CannotRun(f"the code and the output are {found}")
    return found == control, f"the code and the output are {found}"


main(test)
