#!/usr/bin/env -S python3 -B
# Bug B186.
"""A limit of 3 s on a second of a rank's own work must not expire because that rank was lost and has replayed."""
from harness import Job, bug, build, holds, main


def test():
    job = Job("--checkpoint-every", "1h", "-n", 3, build("local-timeout.c"))
    job.expect("ready", 120)
    job.kill(1)
    if (code := job.finish(120), job.read("stdout").count("right\n")) != (0, 3):
        bug(f"it ends with {code} and prints {job.read('stdout')!r}: {job.last_error()}")
    holds("no limit expired")


main(test)
