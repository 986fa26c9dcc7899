#!/usr/bin/env python3
# Bug R1.
"""A rank reads what another wrote before a message. After ranks 0 and 1 are lost together, it reads the old bytes."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job = Job("-n", 6, "--machines", 3, "--checkpoint-every", "1000s", build("replay-file-read.c"))
    job.expect("read both")
    time.sleep(0.7)
    job.kill(0, 1)
    if any(event["checkpoint"] > 0 for event in job.events("restored")):
        cannot("a checkpoint came between the reads and the fault")
    code = job.finish(45)
    if (code, job.last_line()) != (0, "answer 12"):
        bug(f"the answer must be 12; printed {job.last_line()!r}, exit code {code}, {job.last_error()[:110]!r}")
    holds("the answer was 12 after the loss")


main(test)
