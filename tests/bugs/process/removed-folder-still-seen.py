#!/usr/bin/env -S python3 -B
# Bug V4.
"""A rank must not find a folder that another has removed or renamed before its flag."""
from file_runs import agree
from harness import main

PLANS = [
    "1 rank stat e; 1 send 0; 0 receive 1; 0 rank remove e; 0 rank flag done; 1 rank await-size done; 1 rank stat e",
    "1 rank stat e; 1 send 0; 0 receive 1; 0 rank rename e f; 0 rank flag done; 1 rank await-size done; 1 rank stat e",
]

main(lambda folder: agree(folder, *PLANS))
