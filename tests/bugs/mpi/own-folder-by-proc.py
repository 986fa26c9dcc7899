#!/usr/bin/env python3
# Bug C29.
"""A job's file that is named through /proc/self/cwd is written unprotected and in silence, so a replay appends again."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, bug, build, cannot, holds, main


def after_loss(program, name):
    job = Job("-n", 1, "--machines", 3, "--checkpoint-every", "600s", program, name)
    if job.until(lambda: "written" in job.read("stdout"), 40):
        job.kill(0)
    Path(job.path("go")).touch()
    return job.finish(60), job.read("log")


def test():
    program = build("own-folder-by-proc.c")
    if (control := after_loss(program, "log")) != (0, "once\n"):
        cannot(f"by its plain name, the code and the file are {control}")
    code, log = after_loss(program, "/proc/self/cwd/log")
    if code is None:
        cannot("the job does not end")
    if (code, log) != (0, "once\n"):
        bug(f"the code is {code} and the file has {log!r}")
    holds("the line is written once")


main(test)
