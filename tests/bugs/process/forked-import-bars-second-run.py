#!/usr/bin/env -S python3 -B
# Bug V202.
"""A Python child whose first import comes after `fork` must run again, although its folder has gained a file.

With --control it imports before the fork."""
import sys

from harness import main
from second_look import stops_or_repeats

FIRST = "os,json" if "--control" in sys.argv else "os"
TEXT = f'import {FIRST}\nif os.fork(): os.wait()\nelse: import json; print("old")'

main(lambda folder: stops_or_repeats(folder, [], [(f"cd old; /usr/bin/python3 -c '{TEXT}'", "touch old/more")]))
