#!/usr/bin/env python3
# Bug Q2.
"""No fault. Buffered sends fill a machine's logs. Their receiver writes a line and sends a word for each, and so waits for room that
only it can make, until the logs' limit is raised."""
import re
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 3, "--machines", 1, "--log-budget", "16M", "--log-disk", "16M", build("ahead.c"), "answers", 200, seconds=150)
    if code != 0:
        bug(f"it ends with {code}: {job.last_error()}")
    ahead = int(re.search(r"ahead (\d+)", job.read("stdout"))[1])
    (bug if ahead > 100 else holds)(f"logs of 32 MiB have had to take {ahead} of 200")


main(test)
