#!/usr/bin/env python3
# Bug R1.
"""Two losses between checkpoints. The first replay records an answer to a send that it has yet to make, so the second
replay waits for that answer for ever."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job = Job("-n", 6, "--machines", 3, "--checkpoint-every", "1000s", build("replay-cycle.c"))
    job.expect("rank 2 has it")
    time.sleep(0.5)
    job.kill(0, 1)
    time.sleep(4)  # Long enough for both to replay.
    job.kill(0, 2)
    if any(event["checkpoint"] > 0 for event in job.events("restored")):
        cannot("a checkpoint came between the message and the faults")
    code = job.finish(50)
    if code is None:
        bug(f"after the second loss the job stood still for 50 s, with {len(job.events('paused'))} `paused` events")
    if code != 0 or job.last_line() != "answer 42":
        bug(f"exit code {code}, {job.last_line()!r}, {job.last_error()!r}")
    holds("the job ended with the right answer after both losses")


main(test)
