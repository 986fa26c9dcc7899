#!/usr/bin/env -S python3 -B
# Bug V65.
"""A child that runs again must not take back a later change of a file's mode."""
from file_runs import agree
from harness import main

PLAN = """0 server chmod a - 509; 0 rank chmod a - 493; 0 rank flag set; outside server await-size set; outside pause 0;
    outside server flag killed; 0 rank await-size killed; 0 rank stat a"""

main(lambda folder: agree(folder, PLAN, may_stop=True))
