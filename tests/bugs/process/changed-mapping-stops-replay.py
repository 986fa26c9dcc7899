#!/usr/bin/env -S python3 -B
# Bug V20.
"""A mapped file that another program changes amid a child must not keep that child from running again."""
from file_runs import agree
from harness import main

PLAN = """0 rank open 0 a; 0 rank map 0; 0 server stat b; 0 rank flag started; outside server await-size started;
    outside server put a new 1; 0 sleep; 0 server stat b; 0 rank flag heard; outside server await-size heard; outside pause 0;
    outside server flag killed; 0 rank await-size killed; 0 rank look 0"""

main(lambda folder: agree(folder, PLAN))
