#!/usr/bin/env -S python3 -B
# Bug W2. Expected to fail.
"""The job of `replay-exits-unchecked.py` must stop before it prints the second run's value."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("replay-exits-unchecked.py")), {"IN_TIME": True})
