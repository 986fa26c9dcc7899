#!/usr/bin/env python3
# Bug R73.
"""A script's program replays from its start, is saved, and is lost again. That checkpoint must restore."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    script = folder / "job.sh"
    script.write_text(f"#!/bin/sh\nexec {build(folder, 'sums_times.c')}\n")
    script.chmod(0o755)
    job = Job(hold.parent, "-n", 2, "--machines", 4, "--checkpoint-every", "5s", script)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(1)
    saves = len(job.events("saved", rank=1))
    job.until("another checkpoint", lambda: len(job.events("saved", rank=1)) > saves)
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    hold.unlink()
    code, starts = job.wait(), [it["checkpoint"] for it in job.events("restored", rank=1)]
    return (code, job.stdout) == (0, "holding\nequal\n"), f"restored from {starts}; exit code {code}, {job.stdout!r}: {job.last_words()}"


main(test)
