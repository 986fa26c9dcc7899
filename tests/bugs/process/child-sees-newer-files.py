#!/usr/bin/env -S python3 -B
# Bug V6.
"""A child that runs again must not act on a name, size or listing that has changed since."""
import sys

from harness import main
from second_look import stops_or_repeats

CHANGED = [("test -e result && echo new || echo old", "mkdir result"), ("test -s log && echo new || echo old", "echo x > log"),
           ("set -- old/*; test $# = 1 && echo old || echo new", "touch old/more"), ("cat old/input || echo new", "rm old/input")]
UNCHANGED = [("test -e result || test -s log || cat old/*", "touch other new/more"),
             (f"PYTHONPATH=new {sys.executable} -W ignore -c 'import json'; echo old", "touch other new/more")]

main(lambda folder: stops_or_repeats(folder, CHANGED, UNCHANGED))
