#!/usr/bin/env python3
# Bug R112.
"""A command that has ended when a set is taken, but whose rank has not been told, runs again. Its appends must go.
The launcher keeps back for a second the result of one that dies of a signal."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "printf 1 >> steps; test -e again || kill -9 $$"


def test(folder):
    program, cwd, archive = compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), fresh(folder, "run"), folder / "archive"
    (cwd / "hold").touch(), (cwd / "wait").touch()
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "100ms", "--archive", archive, "--archive-every", "100ms", program, "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has appended", lambda: (cwd / "steps").exists() and (cwd / "steps").read_text() == "1")
    wanted = len(job.events("archived")) + 2
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted)
    stop(job.process)
    (cwd / "wait").unlink(), (cwd / "again").touch()
    restart = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, timeout=120, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    steps = (cwd / "steps").read_text()
    return (restart.returncode, steps) == (0, "1"), f"the code is {restart.returncode} and the file has {steps}: {restart.stderr[-300:]!r}"


main(test)
