#!/usr/bin/env python3
# Bug M12.
"""A command that the program leaves running with & must get to write its file, as it does under MPICH. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "background_command.c")
    control = stock(fresh(folder, "stock"), "-n", 1, program)
    job = Job(fresh(folder, "run"), "-n", 1, program)
    job.wait()
    time.sleep(3)
    if control and not (control.cwd / "over").exists():
        raise CannotRun("under stock MPICH the command did not end either")
    is_written = (job.cwd / "over").exists()
    return is_written, f"exit code {job.wait(0)}, and the command's file was {'written' if is_written else 'never written'}"


main(test)
