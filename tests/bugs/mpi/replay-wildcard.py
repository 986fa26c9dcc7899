#!/usr/bin/env python3
# Bug R1.
"""After ranks 0 and 1 are lost together, a wildcard receive matches another message than it first did. Nothing notices."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, seen = build("replay-wildcard.c"), {}
    for mode in ("ssend", "large"):
        job = Job("-n", 6, "--machines", 3, "--checkpoint-every", "1000s", program, mode)
        job.expect("rank 2 has the go")
        time.sleep(0.7)
        job.kill(0, 1)
        if any(event["checkpoint"] > 0 for event in job.events("restored")):
            cannot("a checkpoint came between the match and the fault")
        seen[mode] = (job.finish(40), job.last_line())
    if any(result != (0, "answer 12") for result in seen.values()):
        bug(f"the answer must be 12; exit codes and last lines: {seen}")
    holds("the answer was 12 after the loss, with both kinds of send")


main(test)
