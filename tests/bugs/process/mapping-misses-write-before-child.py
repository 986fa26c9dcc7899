#!/usr/bin/env -S python3 -B
# Bug V66.
"""A mapping must have an outside write of which a child tells that was started after it."""
from file_runs import agree
from harness import main

PLAN = """0 rank open 0 a; 0 rank map 0; 0 print; outside await-line 2; outside server put a new 1;
    outside server flag done; 0 sleep; 0 popen await-size done; 0 rank look 0"""

main(lambda folder: agree(folder, PLAN))
