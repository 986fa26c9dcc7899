#!/usr/bin/env -S python3 -B
# Bug D4.
"""Without -n, mpiexec starts as many ranks as the program's own launcher would, and (D5) sets Open MPI's variables."""
import os
import subprocess
from pathlib import Path

from harness import BIN, OPEN_MPI, bug, build, holds, main

ALLOCATION = {"SLURM_NODELIST": "login", "SLURM_NNODES": "1", "SLURM_NTASKS": "4"}


def expect(lines, variables, *words):
    done = subprocess.run([Path(BIN, "mpiexec"), *words], env=os.environ | variables, stdin=subprocess.DEVNULL,
                          capture_output=True, text=True, timeout=60, check=False)
    if done.returncode or done.stdout.split() != lines:
        bug(f"{words} gives code {done.returncode} and {done.stdout!r}, not {lines}: {done.stderr[-300:]}")


def test():
    program = build("environment.c")
    expect(["x"], ALLOCATION | {"CASE": "x"}, "-ppn", "1", program, "CASE")
    Path("case.conf").write_text("-x CASE=warm\r\n")
    expect(["warm"], {}, "-n", "1", "--tune", "case.conf", program, "CASE")
    expect(["cold"], {"OMPI_MCA_mca_base_env_list": "CASE=cold"}, "-n", "1", program, "CASE")
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    expect(["x", "x"], {"CASE": "x"}, "--use-hwthread-cpus", build("environment.c", OPEN_MPI), "CASE")
    holds("the ranks' number and variables are those of other launchers")


main(test)
