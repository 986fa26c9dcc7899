#!/usr/bin/env -S python3 -B
# Bug L400.
"""A set falls due amid a child that has read a file. A restart must go on however the job changes that file, and so must a second."""
from amid_child import READS, UPDATES, check
from harness import main

CASES = [(way, READS) for way in ("remove", "replace", "move", "command", "twice", "mode")]
CASES += [("rewrite", UPDATES), ("swap", READS)]

main(lambda folder: check(folder, CASES))
