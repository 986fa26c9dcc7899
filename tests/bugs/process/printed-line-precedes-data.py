#!/usr/bin/env -S python3 -B
# Bug V2.
"""What a rank has written before a message must be there when the receiver prints a line after it."""
from file_runs import agree
from harness import main

WRITES = "1 rank open 0 a 1; 1 clock;" + "1 rank write 0 4000000;" * 8
PLAN = WRITES + "1 send 0; 0 receive 1; 0 print; outside await-line 12; outside server stat a"

main(lambda folder: agree(folder, *[PLAN] * 4))
