#!/usr/bin/env -S python3 -B
# Bug V63.
"""A command must not count a name that an open file has lost, and the next launcher must still find that file."""
from file_runs import agree
from harness import main

REST = """0 system stat c - 1; 0 rank fstat 0 0 1; 0 rank flag 1; outside server await-size 1; outside pause 0; outside server flag 2;
    0 rank await-size 2; 0 rank pwrite 0 9 1; 0 rank pread 0; 0 system stat c - 1"""
STARTS = ["0 rank link a c; 0 rank open 0 a 2; 0 rank remove a", "0 rank open 0 a 2; 0 rank link a c; 0 system remove a",
          "0 rank link a c; 0 rank open 0 a 2; 0 rank rename b a; 0 rank remove c"]
READER = "0 rank link a c; 0 rank open 0 a; 0 rank remove a; 0 system stat c - 1"

main(lambda folder: agree(folder, READER, *[f"{start}; {REST}" for start in STARTS], fault="attach"))
