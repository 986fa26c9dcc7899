#!/usr/bin/env -S python3 -B
# Bug V65.
"""A child that runs again must not take back a later change of a file's mode or times."""
from file_runs import agree
from harness import main

KILL = "0 rank flag set; outside server await-size set; outside pause 0; outside server flag killed; 0 rank await-size killed"
CHANGES = ["0 server chmod a - 509; 0 rank chmod a - 493", "0 server chmod d - 509; 0 rank chmod d - 493",
           "0 server utime a - 7; 0 rank utime a - 8",
           "0 server stat b; 0 rank open 0 a 1; 0 fork fchmod 0 509; 0 rank chmod a - 493",
           "0 server stat b; 0 rank open 0 a 1; 0 fork futimens 0 7; 0 rank utime a - 8"]

main(lambda folder: agree(folder, *[f"{it}; {KILL}; 0 rank stat a; 0 rank stat d" for it in CHANGES], may_stop=True))
