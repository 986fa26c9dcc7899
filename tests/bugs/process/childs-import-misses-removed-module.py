#!/usr/bin/env -S python3 -B
# Bug V6.
"""A Python child that runs again must find the same modules. Other names in their folder must not stop the job."""
import sys

from harness import main
from second_look import stops_or_repeats

FIND = f"""cd old; {sys.executable} -S -c 'import importlib.util as it; print("old" if it.find_spec("table") else "new")'"""


def test(folder):
    return stops_or_repeats(folder, [(FIND, "rm old/table.py")], [(FIND, "touch old/more; mkdir old/out")])


main(test)
