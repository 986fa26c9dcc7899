#!/usr/bin/env -S python3 -B
# Bug V64.
"""A file that another process has removed must stay one for all that have it open or mapped, also under the next launcher."""
from file_runs import agree
from harness import main

BOTH = "0 server pwrite 0 9 1; 0 rank pread 0; 0 rank pwrite 0 5 20; 0 server pread 0; 0 server fstat 0 0 1"
PAUSE = "0 rank flag 1; outside server await-size 1; outside pause 0; outside server flag 2; 0 rank await-size 2"
PLANS = [
    "0 server open 0 a 2; 0 rank open 0 a; 0 system remove a; 0 server pwrite 0 9 1; 0 rank pread 0",
    f"0 server open 0 a 2; 0 rank open 0 a 2; 0 system remove a; {BOTH}; {PAUSE}; 0 rank ftruncate 0 2; {BOTH}",
    f"0 server open 0 a 2; 0 rank open 0 a 2; 0 rank open 1 a 1; 0 rank flock 1 2; 0 system rename b a; {BOTH}; 0 server flock 0 2",
    "0 server open 0 a; 0 server map 0; 0 server close 0; 0 rank open 0 a 2; 0 system remove a; 0 rank pwrite 0 9 1; 0 server look 0",
    f"0 rank open 0 a 2; 0 rank open 1 a 2; 0 popen remove a; 0 system stat a; 0 rank pwrite 1 9 1; {PAUSE}; 0 rank pread 0",
]

main(lambda folder: agree(folder, *PLANS, fault="attach"))
