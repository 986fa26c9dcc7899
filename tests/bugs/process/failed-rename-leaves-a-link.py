#!/usr/bin/env -S python3 -B
# Bug V61.
"""An open file must not gain a link by a call that leaves it its name."""
from file_runs import agree
from harness import main

PLANS = [
    "0 rank open 0 a; 0 rank rename missing a; 0 system stat a - 1",
]

main(lambda folder: agree(folder, *PLANS))
