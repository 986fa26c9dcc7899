#!/usr/bin/env -S python3 -B
# Bug W2.
"""The job of `replay-exits-unchecked.py` must stop before its second run makes a file."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("replay-exits-unchecked.py")), {"FILES": ["result"]})
