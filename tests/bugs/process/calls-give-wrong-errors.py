#!/usr/bin/env -S python3 -B
# Bug V60.
"""`mmap` and `fstatat` must refuse an unfit descriptor with the kernel's error."""
from file_runs import agree
from harness import main

PLANS = [
    "0 rank open 0 a 1; 0 rank map 0",
    "0 rank open 0 d; 0 rank map 0",
    "0 rank open 0 a; 0 rank remove a; 0 rank statat 0 a",
]

main(lambda folder: agree(folder, *PLANS))
