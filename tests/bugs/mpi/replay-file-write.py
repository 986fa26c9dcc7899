#!/usr/bin/env python3
# Bug R1.
"""A rank gathers blocks by named receives and writes them to a file. After ranks 0 and 1 are lost together, the job hangs."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job = Job("-n", 6, "--machines", 3, "--checkpoint-every", "1000s", build("replay-file-write.c"))
    job.expect("written")
    time.sleep(0.7)
    job.kill(0, 1)
    if any(event["checkpoint"] > 0 for event in job.events("restored")):
        cannot("a checkpoint came between the writes and the fault")
    code = job.finish(45)
    if code is None:
        bug(f"the job stood still for 45 s after the loss, with {len(job.events('paused'))} `paused` events")
    if code != 0 or job.read("blocks.dat") != "".join(chr(rank) * (600 << 10) for rank in range(1, 6)):
        bug(f"exit code {code}, or wrong bytes in the file: {job.last_error()!r}")
    holds("the job ended with the right file")


main(test)
