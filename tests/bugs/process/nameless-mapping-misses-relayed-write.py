#!/usr/bin/env -S python3 -B
# Bug V121.
"""A mapping of a removed file must have another program's write, of which the rank hears only from its child."""
from file_runs import agree
from harness import main

PLAN = """outside server open 0 a 2; outside server flag 1; 0 rank await-size 1; 0 rank open 0 a; 0 rank remove a; 0 rank map 0; 0 server flag 2;
    outside server await-size 2; outside server pwrite 0 3 1; outside server flag 3; 0 server await-size 3; 0 rank look 0"""

main(lambda folder: agree(folder, PLAN))
