#!/usr/bin/env python3
# Bug E10.
"""The job's disk is full for a while. That must cost a static command only time."""
import sys

sys.dont_write_bytecode = True
from full_disk import full_disk
from harness import *
from short_models import model


def test(folder):
    (folder / "tool.c").write_text('#include <stdio.h>\nint main(void) { puts("42"); }\n')
    subprocess.run(["gcc", "-static", "-o", "tool", "tool.c"], cwd=folder, check=True)
    disk = full_disk(cwd := fresh(folder, "run"), "disk")
    job = Job(cwd, "-n", 1, model(folder, 'system("../tool > disk/result");'))
    wait_for("the pause", lambda: "disk or quota is full" in job.stderr or job.process.poll() is not None, 90)
    (disk / "filler").unlink()
    found = (job.wait(), (disk / "result").read_text())
    return found == (0, "42\n"), f"the code and the file are {found}"


main(test)
