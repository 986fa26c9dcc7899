#!/usr/bin/env -S python3 -B
# Bug M473.
"""`getcwd` on a thread without MPI must follow another rank's rename."""
from file_runs import agree
from harness import main

PLANS = [
    "1 rank chdir d; 1 send 0; 0 receive 1; 0 rank rename d f; 0 send 1; 1 receive 0; 1 thread getcwd",
]

main(lambda folder: agree(folder, *PLANS))
