#!/usr/bin/env -S python3 -B
# Bug I191.
"""A program built for Open MPI may read and write less than a view's elementary type, as it may there."""
from harness import OPEN_MPI, bug, build, holds, main, run


def test():
    job, code = run("-n", 1, build("open-mpi-partial-read.c", OPEN_MPI))
    if (code, printed := job.read("stdout")) != (0, "0 ab cde abc abc eXg abcdeXghYZkl 1 2\n"):
        bug(f"it ends with {code}, and prints {printed!r}")
    holds("bytes and pointers are as under Open MPI")


main(test)
