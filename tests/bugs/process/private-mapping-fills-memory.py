#!/usr/bin/env python3
# Bug M31.
"""A checkpoint must give no memory to a private, writable mapping beyond the end of its file."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "maps_beyond_end.c")
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, "--machines", 3, "--checkpoint-every", "500ms", program)
    job.until("it holds", lambda: "holding" in job.stdout)
    saved = len(job.events("saved"))
    job.until("checkpoints", lambda: len(job.events("saved")) >= saved + 2)
    hold.unlink()
    if job.wait(10) != 0:
        raise CannotRun(f"exit code {job.wait(0)}: {job.last_words()}")
    before, _, after = job.stdout.split()
    return after == "0", f"{before} pages beyond the file's end had memory at first, and {after} after checkpoints"


main(test)
