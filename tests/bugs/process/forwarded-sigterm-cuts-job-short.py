#!/usr/bin/env python3
# Bug R432. Expected to fail.
"""A stranger's SIGTERM reaches one rank's `timeout`, which passes it on. That must not stop the solver early with code 0.

With --control it goes to the program."""
import os
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import CannotRun, Job, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 2, "timeout", 3600, build(folder, "stops_gracefully.c"))
    job.until("the start", (job.cwd / "ready").exists)
    wrapper = job.where(1)["pid"]
    if Path(f"/proc/{wrapper}/comm").read_text() != "timeout\n":
        wrapper = int(Path(f"/proc/{wrapper}/stat").read_text().rpartition(")")[2].split()[1])
    if Path(f"/proc/{wrapper}/comm").read_text() != "timeout\n":
        raise CannotRun("found no `timeout`")
    program = int(Path(f"/proc/{wrapper}/task/{wrapper}/children").read_text().split()[0])
    os.kill(program if "--control" in sys.argv else wrapper, signal.SIGTERM)
    job.until("its effect", lambda: job.process.poll() is not None or job.events("restored"))
    (job.cwd / "gate").touch()
    return (job.wait(), job.stdout) == (0, "complete\n"), f"code {job.process.poll()}, {job.stdout!r}"


main(test)
