#!/usr/bin/env -S python3 -B
# Bug V41.
"""A child that opens its rank's written `tmpfile` as /dev/fd/N must read it, or else the job must stop and say so."""
import sys

from harness import Job, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 1, build(folder, "views.c", "-pthread"), "child-reopens", "")
    has_stopped = job.wait(20) == 1 and "/dev/fd/N" in job.stderr and sys.argv[1:] != ["goes-on"]
    return has_stopped or (job.wait(0), job.stdout) == (0, "0 stale\n"), f"code {job.wait(0)}: {job.last_words()}"


main(test)
