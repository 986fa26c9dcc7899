#!/usr/bin/env python3
# Bug R433. Expected to fail.
"""A tracer checks that it may write its log before it appends there. A lost rank must be restored. With --control it only appends."""
import os
import signal
import sys

sys.dont_write_bytecode = True
from harness import Job, build, fresh, main


def test(folder):
    log = fresh(folder, "traces") / "log"
    log.touch()
    job = Job(fresh(folder, "job"), "-n", 2, "--checkpoint-every", "500ms", build(folder, "looks_at_trace.c"),
              *([] if "--control" in sys.argv else ["look"]), env={"HOLDFAST_LOCAL_PATHS": str(log.parent), "TRACE": str(log)})
    job.until("two checkpoints", lambda: len(job.events("saved", rank=1)) > 1)
    os.kill(job.where(1)["pid"], signal.SIGKILL)
    job.until("the recovery", lambda: job.events("restored") or "no machine can run" in job.stderr)
    (job.cwd / "stop").touch()
    job.until("its end", lambda: job.process.poll() is not None or "no machine can run" in job.stderr)
    return (job.process.poll(), job.stdout) == (0, "right\n"), job.last_words()


main(test)
