#!/usr/bin/env python3
# Bug L40.
"""What a command has appended since the archived set must be there once after `restart`, even if a program opens the file itself."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    cwd = fresh(folder, "run")
    (cwd / "hold").touch(), (cwd / "wait").touch()
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, '-DAPPENDS="printf 1 | dd of=steps oflag=append conv=notrunc"'), "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    stop(job.process)
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    steps = (cwd / "steps").read_text()
    return (again.returncode, steps) == (0, "1"), f"`restart` exited with {again.returncode}, and the file has {steps!r}; one run gives '1'"


main(test)
