#!/usr/bin/env -S python3 -B
# Bug V40.
"""A child must read, and append to, a file that its rank has open for both, wherever its position is."""
from file_runs import agree
from harness import main

PLAN = """0 rank open 0 a 1026; 0 rank write 0 9; 0 rank seek 0 0; 0 fork read 0 5; 0 rank read 0 2; 0 fork write 0 3;
    0 rank write 0 4 7; 0 rank cat a"""
RENAMED = "0 rank open 0 a 1026; 0 rank rename a c; 0 fork write 0 3; 0 rank write 0 4 7; 0 rank cat c"
AT_END = """0 rank write 0 9; 0 fork read 0 5; 0 fork pread 0 1; 0 fork map 0; 0 fork pwrite 0 2 1; 0 rank seek 0 0 2; 0 fork seek 0 2;
    0 rank write 0 3 5; 0 rank seek 0 0 2; 0 fork ftruncate 0 7; 0 rank cat a"""

main(lambda folder: agree(folder, PLAN, RENAMED, *[f"0 rank open 0 a {flags}; {AT_END}" for flags in (2, 1026)]))
