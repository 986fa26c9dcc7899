#!/usr/bin/env -S python3 -B
# Bug I124.
"""A program that `setsid -w` has started must replay."""
from harness import build, main
from unrecorded import replays

main(lambda folder: replays(folder, "setsid", "-w", build(folder, "unrecorded.c", "-pthread"), "nothing"))
