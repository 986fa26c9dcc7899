#!/usr/bin/env -S python3 -B
# Bug V62.
"""A rank that watches the job's files by inotify must be told that this sees only its machine's."""
from harness import Job, build, fresh, main


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 2, build(folder, "views.c", "-pthread"), "watches", "inotify")
    return job.wait() == 0 and "by inotify" in job.stderr, f"code {job.wait(0)}: {job.stderr!r}"


main(test)
