#!/usr/bin/env -S python3 -B
# Bug M40.
"""A write from outside the job must reach a mapping, also if another rank passes the word on, or the size stays beside own writes."""
from file_runs import agree
from harness import main

PLANS = [
    ("1 rank open 0 a; 1 rank map 0; 1 rank flag mapped; outside server await-size mapped; outside server put a new 1;"
    " outside server flag done; 0 rank await-size done; 0 send 1; 1 receive 0; 1 rank look 0"),
    ("0 rank open 0 a 2; 0 rank map 0; 0 rank pwrite 0 1 3; 0 print; outside await-line 3; outside server put a new 1;"
    " outside server flag done; 0 rank await-size done; 0 rank look 0; 0 rank pread 0"),
]

main(lambda folder: agree(folder, *PLANS))
