#!/usr/bin/env python3
# Bug R1.
"""An ordinary output loop. After ranks 0 and 1 are lost together, the job is stopped as not deterministic."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("replay-output-loop.c")
    for attempt in (1, 2, 3):
        job = Job("-n", 8, "--machines", 4, "--checkpoint-every", "1000s", program, 11)
        job.expect("step 7")
        job.kill(0, 1)
        if any(event["checkpoint"] > 0 for event in job.events("restored")):
            cannot("a checkpoint came before the fault")
        code = job.finish(60)
        if code is None:
            bug(f"in try {attempt} the job stood still for 60 s after the loss")
        if (code, job.last_line()) != (0, "done"):
            bug(f"in try {attempt}, exit code {code}: {job.last_error()[:120]}")
    holds("the job ended after the loss, three times")


main(test)
