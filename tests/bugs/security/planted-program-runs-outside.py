#!/usr/bin/env python3
# Bug X700.
"""`chaos` copies a machine's disk outside the sandbox, and must not do so with a `cp` that a job has put on the user's PATH."""
import sys; sys.dont_write_bytecode = True
from lab import *


def test(lab):
    escaped, events, programs = lab.home / "escaped", lab.home / "events", lab.folder("home/run/bin")
    lab.file("home/run/bin/cp", f'#!/bin/sh\ntouch {escaped}\nexec /bin/cp "$@"\n', 0o755)
    job = lab.start("chaos", "--faults", "old-disk", "--every", "500ms", "--events", events, "-n", 1, lab.probe, "await", "never",
                    env={"PATH": f"{programs}:{lab.env['PATH']}"})
    need(until(lambda: lab.events(events, "injected"), 60), "no disk was copied: " + job.text()[-300:])
    job.terminate(), lab.finish(job)
    return ["the job's `cp` ran outside the sandbox"] * escaped.exists()


main(test, "no program of the job's ran outside the sandbox", users=[os.geteuid()])
