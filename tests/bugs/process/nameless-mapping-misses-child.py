#!/usr/bin/env -S python3 -B
# Bug V121.
"""A mapping of a file that has lost its name must follow a child that still has that open."""
from file_runs import agree
from harness import main

PLAN = "0 server open 0 a 2; 0 rank open 0 a; 0 server remove a; 0 rank map 0; 0 server pwrite 0 3 1; 0 rank fstat 0; 0 rank look 0"

main(lambda folder: agree(folder, PLAN))
