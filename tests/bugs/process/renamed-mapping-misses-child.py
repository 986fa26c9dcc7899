#!/usr/bin/env -S python3 -B
# Bug V185.
"""A mapping must have what a child has written before it answers by a pipe, also once the file has left its name."""
from file_runs import agree
from harness import main

CHANGES = ["0 rank map 0; 0 rank rename a moved", "0 rank map 0; 0 rank remove a", "0 rank remove a; 0 rank map 0"]
PLANS = [f"0 server open 0 a 2; 0 rank open 0 a; {it}; 0 server pwrite 0 3 1; 0 rank look 0" for it in CHANGES]

main(lambda folder: agree(folder, *PLANS))
