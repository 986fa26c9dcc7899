#!/usr/bin/env -S python3 -B
# Bug I126.
"""On glibc 2.28, a replay must not run a child of `popen` again that has been collected."""
from subprocess import run

from harness import HERE, HOLDFAST, main
from other_glibc import before_2_30
from unrecorded import replays


def test(folder):
    run([HOLDFAST.parent / "mpicc", "-o", folder / "model", HERE / "executes_itself.c", *before_2_30()], check=True)
    return replays(folder, folder / "model")


main(test)
