#!/usr/bin/env -S python3 -B
# Bug C8.
"""A checkpoint has no scratch of a past reduction, and allocates no shared memory that the program has not touched."""
from pathlib import Path

from harness import build, main
from own_environment import through_a_loss


def test(folder):
    # The checkpoint that is under way as the steps begin may still have the live field.
    job = through_a_loss(folder, build(folder, "own_environment.cpp"), "memory", every="2s", later_saves=2)
    least = min(it["image_bytes"] for it in job.events("saved", rank=0)) >> 20
    has_swap = len(Path("/proc/swaps").read_text().splitlines()) > 1
    is_filled = "filled" in job.stdout and not has_swap
    return job.wait(0) == 0 and least < 32 and not is_filled, f"code {job.wait(0)}, an image of {least} MiB, filled: {is_filled}"


main(test)
