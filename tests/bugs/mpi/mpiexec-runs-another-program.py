#!/usr/bin/env python3
# Bug C20.
"""A program's name is sought by the launcher's PATH and directory, not its ranks', so another program of that name runs."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import BIN, bug, build, cannot, holds, main


def runs(path, *options):
    command = [os.path.join(BIN, "mpiexec"), "-q", "-n", "1", *options, "model"]
    done = subprocess.run(command, env=os.environ | {"PATH": path}, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)
    if done.returncode:
        cannot(f"the job ends with {done.returncode}: {done.stderr[-200:]!r}")
    return done.stdout.split()[0]


def test():
    os.mkdir("new")
    for name, place in (("old", "model"), ("new", "new/model")):
        os.rename(build("which-program.c", None, f'-DNAME="{name}"'), place)
    old, new, dot = (f"{it}:{os.environ['PATH']}" for it in (os.getcwd(), os.path.abspath("new"), "."))
    if runs(new) != "new":
        cannot("the launcher's own PATH does not lead to the new program")
    cases = {"-env PATH": runs(old, "-env", "PATH", new), "-x PATH": runs(old, "-x", f"PATH={new}"), "-wdir, with . in PATH": runs(dot, "-wdir", "new")}
    if wrong := [case for case, ran in cases.items() if ran != "new"]:
        bug(f"the old program ran, and the code is 0, under {wrong}")
    holds("the ranks' PATH and directory decide which program runs")


main(test)
