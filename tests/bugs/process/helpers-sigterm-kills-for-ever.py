#!/usr/bin/env python3
# Bug R431.
"""A rank's own helper sends it SIGTERM: a child that is collected before the signal is unblocked, or a detached watchdog."""
import sys

sys.dont_write_bytecode = True
from harness import Job, build, fresh, main, stop


def test(folder):
    program, wrong = build(folder, "stops_gracefully.c"), []
    for how in "blocked", "daemon":
        job = Job(fresh(folder, how), "-n", 1, program, how)
        job.until("its end", lambda job=job: job.process.poll() is not None or "again and again" in job.stderr)
        if (job.process.poll(), job.stdout) != (0, "stopped\n"):
            wrong.append(f"{how}: {job.last_words()}")
        stop(job.process)
    return not wrong, "; ".join(wrong) or "the handler ran each time"


main(test)
