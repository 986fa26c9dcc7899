#!/usr/bin/env -S python3 -B
# Bug V40.
"""A child that runs again must read from its rank's descriptor what it did at first, or else the job must stop."""
from file_runs import KNOWN_STOPS, agree
from harness import main

KILL = "0 rank flag set; outside server await-size set; outside pause 0; outside server flag killed; 0 rank await-size killed"
PLANS = [f"0 server stat b; 0 rank open 0 a 2; 0 rank write 0 9; 0 fork {call}; 0 rank write 0 3; {KILL}" for call in ("read 0 5", "map 0")]

KNOWN_STOPS.append(("kill", "reads its rank's open file", 69))
main(lambda folder: agree(folder, *PLANS, may_stop=True))
