#!/usr/bin/env -S python3 -B
# Bug B185. Expected to fail.
"""Threads compute `long double`s that are the same in every run. What their stacks leave in the padding must not stop a replay."""
from pathlib import Path

from harness import Job, bug, build, cannot, holds, main


def run(program, kills):
    job = Job("--checkpoint-every", "1h", "-n", 3, program)
    job.expect("ready", 120)
    if kills:
        job.kill(1)
    Path(job.path("go")).touch()
    return job, job.finish(120)


def test():
    program = build("padding-threads.c", None, "-fopenmp")
    reference, code = run(program, False)
    if code != 0:
        cannot(f"without a loss it ends with {code}: {reference.last_error()}")
    job, code = run(program, True)
    if (code, job.read("stdout")) != (0, reference.read("stdout")):
        bug(f"it ends with {code}: {job.last_error()}")
    holds("the replay was accepted")


main(test)
