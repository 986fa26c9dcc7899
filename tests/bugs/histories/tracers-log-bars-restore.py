#!/usr/bin/env python3
# Bug H960.
"""Ranks append to a tracer's log that HOLDFAST_LOCAL_PATHS names, as docs/files.md allows. Then one machine is drained, or with --kill lost.

With --control they append to /dev/null."""

import os
import sys
import time

sys.dont_write_bytecode = True
import harness
from harness import Job, NotLanded, Pool, until


def main(folder):
    log = folder / "traces/log"
    log.parent.mkdir()
    log.touch()
    pool = Pool(folder, 4, "--slots 1 --cores 1")
    os.environ.update(HOLDFAST_LOCAL_PATHS=str(log.parent), TRACE=os.devnull if "--control" in sys.argv else str(log))
    job = Job(pool, 2, "", "--checkpoint-every 500ms", source="traced.c", watch=False)
    if not until(lambda: job.saved_since(0), 40):
        raise NotLanded(f"the job is not saved: {job.last_words()}")
    moment = time.time()
    if "--kill" in sys.argv:
        pool.power_off(job.home(1))
    else:
        job.home(1).agent.terminate()

    def is_barred():
        return any("is not the one" in event["reason"] for event in job.since(moment, "paused"))

    if not until(lambda: is_barred() or job.since(moment, "restored", "moved") and job.saved_since(moment, 4), 60):
        raise NotLanded(f"the rank has not gone on: {job.last_words()}")
    job.finish(15)
    output = (job.folder / "stdout").read_text().strip()
    print(f"code {job.launcher.poll()}, output `{output}`: {job.last_words()}")
    return int((job.launcher.poll(), output) != (0, "right"))


harness.enter(main, 200)
