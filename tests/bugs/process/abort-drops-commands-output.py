#!/usr/bin/env python3
# Bug E2.
"""What a script's filter and an open command have printed is not lost with `MPI_Abort`."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script

BODY = r"""
    FILE *filter = popen("head -1; touch filtered; cat", "w");
    fputs("command\n", filter), fflush(filter), await("filtered");
    puts("script"), fflush(stdout), await("piped");
    MPI_Abort(MPI_COMM_WORLD, 3);
"""


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"{model(folder, BODY)} | (read line; sleep 0.3; echo $line; touch piped; cat)"))
    code, lines = job.wait(), sorted(job.stdout.splitlines())
    return (code, lines) == (3, ["command", "script"]), f"exit code {code}, and stdout has {lines}"


main(test)
