#!/usr/bin/env -S python3 -B
# Bug B18.
"""gfortran passes a temporary copy of a component, so a non-blocking receive into one is lost under stock MPICH too.
One that describes the component by a datatype must fill it."""
import subprocess

from harness import MPIFORT, bug, build, holds, main, run


def test():
    stock = subprocess.run(["mpiexec.mpich", "-n", "1", build("f08-component.f90", "mpifort.mpich")],
                           capture_output=True, text=True, timeout=60, check=False)
    job, code = run("-n", 1, build("f08-component.f90", MPIFORT))
    found = (stock.returncode, stock.stdout.split()[:1]), (code, job.read("stdout").split())
    if found != ((0, ["WRONG"]), (0, ["WRONG", "right"])):
        bug(f"stock MPICH and Holdfast give {found}")
    holds("the component is lost under both, unless a datatype describes it")


main(test)
