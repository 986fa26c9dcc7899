#!/usr/bin/env -S python3 -B
# Bug V1.
"""A mapping must keep the `flock` of a closed descriptor, also through a kill, until it is unmapped. Seed 1799556685 of file-oracle.py found it."""
from file_runs import agree
from harness import main

# The second `map` only unmaps, since its descriptor is closed.
PLAN = """0 rank open 0 a 2; 0 rank map 0; 0 rank flock 0 2; 0 rank close 0; 0 rank flag 1;
    1 rank await-size 1; 1 rank open 0 a 2; 1 rank flock 0 2; 1 rank flag 2;
    outside server await-size 2; outside pause 0; outside server flag 3;
    0 rank await-size 3; 0 rank flag 4; 1 rank await-size 4; 1 rank flock 0 2; 1 rank flag 5;
    0 rank await-size 5; 0 rank map 0; 0 rank flag 6; 1 rank await-size 6; 1 rank flock 0 2"""

main(lambda folder: agree(folder, PLAN))
