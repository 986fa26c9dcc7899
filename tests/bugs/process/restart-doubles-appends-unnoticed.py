#!/usr/bin/env python3
# Bug L40.
"""Another program has appended to a file after a command of the job. If a restart leaves the command's bytes there twice, it must say so,
and not end with 0."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    cwd, archive = fresh(folder, "run"), folder / "archive"
    (cwd / "hold").touch(), (cwd / "wait").touch()
    options = "--checkpoint-every", "300ms", "--archive", archive, "--archive-every", "600s"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, '-DAPPENDS="printf 1 >> steps"'), "command")
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the command has run", lambda: "appended" in job.stdout)
    stop(job.process)
    with open(cwd / "steps", "a") as steps:
        steps.write("x")
    (cwd / "wait").unlink()
    again = subprocess.run([HOLDFAST, "restart", archive], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    found = again.returncode, (cwd / "steps").read_text(), "steps may have a command's lines twice" in again.stderr
    return found in [(0, "x1", False), (1, "1x1", True)], f"the code, the file, and whether that is named: {found}"


main(test)
