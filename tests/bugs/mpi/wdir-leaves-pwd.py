#!/usr/bin/env python3
# Bug C21.
"""Open MPI's `-wdir` sets PWD. Ours leaves the launcher's, so a program that builds paths from it uses another folder's files."""
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import BIN, OPEN_MPI, bug, build, cannot, holds, main


def reads(folder, *words):
    done = subprocess.run([os.path.join(BIN, "mpirun"), "-q", "-np", "1", *words], cwd=folder, env=os.environ | {"PWD": os.path.abspath(folder)},
                          stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)
    if done.returncode:
        cannot(f"the job ends with {done.returncode}: {done.stderr[-200:]!r}")
    return done.stdout.split()[1]


def test():
    os.environ["OMPI_CC"] = "gcc"
    program = build("which-program.c", OPEN_MPI, '-DNAME="model"')
    os.mkdir("member")
    Path("input").write_text("template")
    Path("member/input").write_text("member")
    if reads("member", program) != "member":
        cannot("the program does not find its input without -wdir")
    if (found := reads(".", "-wdir", "member", program)) != "member":
        bug(f"under -wdir the program has read the input {found!r}, and the code is 0")
    holds("PWD names the ranks' directory")


main(test)
