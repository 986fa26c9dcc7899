#!/usr/bin/env -S python3 -B
# Bug V63. Expected to fail.
"""A command must not count a name that an open file has lost."""
from file_runs import agree
from harness import main

PLANS = [
    "0 rank link a c; 0 rank open 0 a; 0 rank remove a; 0 system stat c - 1",
]

main(lambda folder: agree(folder, *PLANS))
