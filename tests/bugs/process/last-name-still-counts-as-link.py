#!/usr/bin/env -S python3 -B
# Bug V63.
"""A child must find no link to an open file whose last name its rank has removed."""
from file_runs import agree
from harness import main

main(lambda folder: agree(folder, "0 server open 0 a; 0 rank open 0 a; 0 rank remove a; 0 server fstat 0 0 1"))
