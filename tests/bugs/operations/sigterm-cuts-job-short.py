#!/usr/bin/env python3
# Bug H961.
"""A stranger's SIGTERM to one rank must not end or change the job, whatever its handler does. One from the rank's child is handled."""
import contextlib
import json
import os
import re
import signal
from pathlib import Path

from lab import check, main, until


def processes_of_rank_1(events):
    return [it["pid"] for it in map(json.loads, events.read_text().split("\n")[:-1]) if it.get("rank") == 1 and "pid" in it]


def is_pending(process):
    with contextlib.suppress(OSError):
        return not re.search(r"ShdPnd:\s+0+$", Path(f"/proc/{process}/status").read_text(), re.MULTILINE)


def scenario(lab):
    program = lab.build("graceful")
    for handler in "flag", "abort", "say":
        events, gate = lab.folder / f"{handler}.events", lab.work / "gate"
        gate.unlink(missing_ok=True)
        job = lab.start("run", "-n", 2, "--machines", 1, "--events", events, program, handler)
        first, = until("the start", lambda job=job, events=events: job.printed() and processes_of_rank_1(events))
        os.kill(first, signal.SIGTERM)
        until("the signal to arrive", lambda first=first: not is_pending(first))
        gate.touch()
        check(job.ends().printed() == "ready\ncomplete\n", handler, job.printed())
    gate.unlink()
    check(lab.start("run", "-n", 2, "--machines", 1, program, "own").ends().printed() == "ready\ncut short\n", "a child's signal")


main(scenario)
