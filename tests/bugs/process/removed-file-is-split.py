#!/usr/bin/env -S python3 -B
# Bug V64. Expected to fail.
"""A file that a command has removed must stay one for a rank and its child."""
from file_runs import agree
from harness import main

PLAN = """0 server open 0 a 2; 0 rank open 0 a; 0 system remove a; 0 server pwrite 0 9 1; 0 rank pread 0"""

main(lambda folder: agree(folder, PLAN))
