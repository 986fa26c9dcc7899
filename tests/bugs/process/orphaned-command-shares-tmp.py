#!/usr/bin/env -S python3 -B
# Bug M32.
"""A command that has lost its launcher is a program like any other of the computer's. The next job finds what it has written to
a temporary file, as under stock MPICH."""
import os

from harness import Job, Pool, build, fresh, main, wait_for
from temporary_files import outcome

COMMAND = "sh setsid sh -c 'touch begun; while test -e begun; do sleep 0.05; done; printf x >> $FILE; touch written'"


def second_job_finds(folder, program, is_stock):
    name, pool = fresh(folder, "tmp") / "draft", None if is_stock else Pool(folder, 3, 1)
    first = Job(fresh(folder, "first"), "-n", 1, program, COMMAND, name, pool=pool, stock=is_stock)
    first.until("the command", (first.cwd / "begun").exists)
    first.process.kill(), first.wait(), (first.cwd / "begun").unlink()
    wait_for("its write", (first.cwd / "written").exists)
    return outcome(Job(fresh(folder, "second"), "-n", 1, program, "appended", name, stock=is_stock))


def test(folder):
    os.environ["HOLDFAST_STATE_DIR"] = str(folder / "state")
    program = build(folder, "per_node_file.c")
    found = [second_job_finds(fresh(folder, str(is_stock)), program, is_stock) for is_stock in (True, False)]
    return found[0] == "2" and found[1] in ("2", "stopped"), f"under stock MPICH and Holdfast the second job gave {found}"


main(test)
