#!/usr/bin/env python3
# Bug M9.
"""A program in which one thread reads a file, in a fixed order, while the main thread communicates must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
import random
from harness import *

STEPS = 200


def run(folder, name, program, overlaps, kill):
    cwd = fresh(folder, name)
    (cwd / "forcing.bin").write_bytes(random.Random(1).randbytes(STEPS * 40 * 512))
    job = Job(cwd, "-n", 2, "--machines", 3, "--checkpoint-every", "60s", program, STEPS, overlaps)
    if kill:
        job.until("step 50", lambda: "step 50 " in job.stdout)
        job.kill_rank(1)
    job.wait(40)
    return job


def test(folder):
    program = build(folder, "prefetch_thread.c", "-pthread")
    calm, serial = run(folder, "calm", program, 1, False), run(folder, "serial", program, 0, True)
    if calm.wait(0) != 0 or serial.wait(0) != 0 or serial.stdout != calm.stdout:
        raise CannotRun(f"a control failed: {calm.last_words()} / {serial.last_words()}")
    job = run(folder, "overlapped", program, 1, True)
    if job.wait(0) == 0 and job.stdout == calm.stdout:
        return True, "the same bytes after a lost rank"
    is_wrong = "wrong lines were printed" if not calm.stdout.startswith(job.stdout) else "no wrong line was printed"
    ending = "hung" if job.wait(0) is None else f"ended with {job.wait(0)}"
    return False, f"after one lost rank the job {ending}, and {is_wrong}: {job.last_words()}"


main(test)
