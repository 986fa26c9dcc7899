#!/usr/bin/env python3
# Bug W3.
"""A signal handler that interrupts MPI loses its writes, doubles its appends in a replay, or hangs in MPI_Abort."""
import sys

sys.dont_write_bytecode = True
from harness import Job, bug, build, cannot, holds, main

# The exit code, the notes, and what was buffered.
EXPECTED = {
    "write": (0, "h", "kept"),
    "finalize": (0, "h", "kept"),
    "abort": (7, "", "kept"),
    "crash": (7, "", "kept"),
    "crash-and-close": (7, "", "kept"),
    "limit-command": (7, "", ""),
}


def check(name, job, expected):
    found = job.finish(60), job.read("notes"), job.read("buffered")
    if found != expected:
        bug(f"{name} gives {found}, not {expected}: {job.last_error()}")


def test():
    program = build("handlers.c")
    for threads in ([], ["threads"]):
        jobs = {mode: Job("-n", 2, program, mode, *threads) for mode in [*EXPECTED, "storm"]}
        for mode, expected in EXPECTED.items():
            check([mode, *threads], jobs[mode], expected)
        storm = jobs["storm"]
        found = storm.finish(60), storm.read("notes").count("."), str(storm.read("notes").count("h"))
        if found != (0, 300, storm.last_line()) or found[2] == "0":
            bug(f"a storm {threads} of {storm.last_line()} signals gives {found}: {storm.last_error()}")
    job = Job("-n", 2, "--machines", 3, "--checkpoint-every", "1h", program, "append")
    if not job.until(lambda: job.read("notes") and len(job.events("started")) == 2, 30):
        cannot(f"the handler never appended: {job.last_error()}")
    job.kill(0)
    with open(job.path("go"), "w") as go:
        go.write("go")
    check("a replay", job, (0, "h", "kept"))
    holds("handlers write, abort and finalize wherever they interrupt")


main(test)
