#!/usr/bin/env python3
# Bug C27.
"""`fstat` calls rank 0's piped standard input a device, so a program that asks whether it was given input ignores it."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import BIN, bug, build, cannot, holds, main


def steps(*command):
    done = subprocess.run([os.path.join(BIN, "mpiexec"), "-q", "-n", "1", *command], input="500\n", capture_output=True, text=True, timeout=60, check=False)
    if done.returncode:
        cannot(f"the job ends with {done.returncode}: {done.stderr[-200:]!r}")
    return done.stdout.strip()


def test():
    program = build("piped-input.c")
    if steps(program, "without-asking") != "500":
        cannot("the input does not reach a program that just reads it")
    for way in ("fstat", "stat", "ioctl"):
        if (found := steps(program, way)) != "500":
            bug(f"after {way}, the program has made {found} steps, where under MPICH it makes the 500 of its input")
    holds("the program finds that it has input")


main(test)
