#!/usr/bin/env -S python3 -B
# Bug V6.
"""A child's own listing must be compared, although it asks for the folder's status as often as `import` does."""
import sys

from harness import main
from second_look import stops_or_repeats

IMPORTS = sys.argv[1] if sys.argv[1:] else "os,json"
LISTING = f'import {IMPORTS}; d = os.getcwd(); [*map(os.stat, [d] * 3)]; print("old" * len(os.listdir(d)))'

main(lambda folder: stops_or_repeats(folder, [(f"cd old; {sys.executable} -S -c '{LISTING}'", "touch old/more")], []))
