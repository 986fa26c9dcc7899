#!/usr/bin/env python3
# Bug W4.
"""mpiexec overwrites exported variables, and ignores HYDRA_HOST_FILE and MPIEXEC_TIMEOUT in silence."""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from harness import HOLDFAST, bug, build, holds, main

NAMES = ["value", "values", "option", "options", "ranks", "programs", "holdfast", "IFS", "OPTIND", "RANDOM", "SECONDS", "a.b"]


def mpiexec(variables, *words):
    command = [os.path.join(os.path.dirname(HOLDFAST), "mpiexec"), *words]
    return subprocess.run(command, env=os.environ | variables, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60, check=False)


def test():
    program = build("environment.c")
    found = mpiexec(dict.fromkeys(NAMES[1:], "0.25"), "-genv", NAMES[0], "0.25", program, *NAMES).stdout.split("\n")[:-1]
    if found != ["0.25"] * len(NAMES):
        bug(f"each variable was 0.25, and the rank finds {found}")
    done = mpiexec({"HYDRA_HOST_FILE": "hosts"}, program, "HOME")
    if done.returncode != 2 or "HYDRA_HOST_FILE" not in done.stderr:
        bug(f"with a host file and no -n, the code is {done.returncode}")
    done = mpiexec({"MPIEXEC_TIMEOUT": "2"}, "-n", "2", program)
    if done.returncode not in (142, -14):
        bug(f"at its time limit the job ends with {done.returncode}: {done.stderr}")
    holds("mpiexec passes the environment on, and heeds Hydra's variables")


main(test)
