#!/usr/bin/env -S python3 -B
# Bug V120.
"""The next launcher must not repeat a rank's write over what another program has written there since. It is a race."""
from file_runs import agree
from harness import main

PLAN = """outside server open 0 a 2; 0 rank marks marks0; 0 rank open 0 a 2; 0 rank pwrite 0 1500000; 0 rank pwrite 0 5 1; 0 rank mark - - 9;
    outside server await-mark marks0 - 9; outside server write 0 4 20; outside pause 0;
    outside server flag 1; 0 rank await-size 1; 0 rank cat a"""

main(lambda folder: agree(folder, *[PLAN] * 4, fault="attach"))
