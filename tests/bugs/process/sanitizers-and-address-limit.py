#!/usr/bin/env -S python3 -B
# Bug C7.
"""Sanitized programs outlive a loss and still find their errors, and so does a job under `ulimit -v`."""
import resource

from harness import build, main
from own_environment import through_a_loss


def test(folder):
    program = build(folder, "own_environment.cpp", "-fsanitize=address")
    job = through_a_loss(folder, program, "overrun", env={"ASAN_OPTIONS": "detect_leaks=0"})
    if "heap-buffer-overflow" not in job.stderr or "4-byte region" not in job.stderr or not job.events("restored"):
        return False, f"AddressSanitizer: {job.stderr[:1500]}"
    job = through_a_loss(folder, build(folder, "own_environment.cpp", "-fsanitize=thread"), "race", every="1h")
    if job.stderr.count("WARNING: ThreadSanitizer") != 2 or "raced" not in job.stderr or not job.events("restored"):
        return False, f"ThreadSanitizer: {job.stderr[:1500]}"
    program = build(folder, "own_environment.cpp")
    resource.setrlimit(resource.RLIMIT_AS, (8 << 30, 8 << 30))
    job = through_a_loss(folder, program, "memory")
    return job.wait(0) == 0, f"under a limit of 8 GiB the code is {job.wait(0)}: {job.last_words()}"


main(test)
