#!/usr/bin/env python3
# Bug L42.
"""A rename onto an open file fails, and the file is removed. The job must go on being archived. With --control the rename succeeds."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    cwd = fresh(folder, "run")
    for name in ["hold", "wait", "scratch"] + ["missing"] * ("--control" in sys.argv):
        (cwd / name).touch()
    options = "--checkpoint-every", "300ms", "--archive", folder / "archive", "--archive-every", "500ms"
    job = Job(cwd, "-n", 1, *options, compile_cases(folder), "scratch", pool=Pool(folder, machines=3, slots=1))
    job.until_event("archived")
    (cwd / "hold").unlink()
    job.until("the file is removed", lambda: "removed" in job.stdout)
    saves, sets = len(job.events("saved")), len(job.events("archived"))
    job.until("12 more checkpoints", lambda: len(job.events("saved")) >= saves + 12)
    sets = len(job.events("archived")) - sets
    return sets >= 2, f"{sets} sets were archived during 12 checkpoints; {job.last_words()}"


main(test)
