#!/usr/bin/env -S python3 -B
# Bug M32. Expected to fail.
"""A job must not share, unnoticed, a temporary file that another's command has made since it lost its launcher."""
import os

from harness import Job, Pool, build, fresh, main, wait_for
from temporary_files import outcome

COMMAND = 'sh touch begun; while test -e begun; do sleep 0.05; done; printf x >> $FILE; touch written'


def test(folder):
    os.environ["HOLDFAST_STATE_DIR"] = str(folder / "state")
    program, name = build(folder, "per_node_file.c"), fresh(folder, "tmp") / "draft"
    first = Job(fresh(folder, "first"), "-n", 1, program, COMMAND, name, pool=Pool(folder, 3, 1))
    first.until("the command", (first.cwd / "begun").exists)
    first.process.kill(), first.wait(), (first.cwd / "begun").unlink()
    wait_for("its write", (first.cwd / "written").exists)
    found = outcome(Job(fresh(folder, "second"), "-n", 1, program, "appended", name))
    return found in ("1", "stopped"), f"the second job gave {found}"


main(test)
