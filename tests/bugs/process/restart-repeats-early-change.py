#!/usr/bin/env python3
# Bug L40. Expected to fail.
"""A command that runs while a set is taken runs again, so a count that it has raised before must go back."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

COMMAND = "expr $(cat count) + 1 > next; mv next count; while test -e stay; do sleep 0.05; done"


def test(folder):
    cwd = fresh(folder, "run")
    (cwd / "stay").touch(), (cwd / "count").write_text("0\n")
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "500ms"
    job = Job(cwd, "-n", 2, "--machines", 3, *options, compile_cases(folder, f'-DAPPENDS="{COMMAND}"'), "command")
    job.until("the command runs", lambda: (cwd / "count").read_text() == "1\n")
    wanted = len(job.events("archived")) + 2
    job.until("two more sets", lambda: len(job.events("archived")) >= wanted)
    stop(job.process)
    (cwd / "stay").unlink()
    again = subprocess.run([HOLDFAST, "restart", folder / "archive"], cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    count = (cwd / "count").read_text()
    return (again.returncode, count) == (0, "1\n"), f"`restart` exited with {again.returncode}, and the count is {count!r}"


main(test)
