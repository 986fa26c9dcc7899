#!/usr/bin/env -S python3 -B
# Bug M53.
"""The jobs of `rank-misses-unoffered-writes.py` are right, or stop by name before they print anything."""
import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("rank-misses-unoffered-writes.py")), {"MAY_STOP": True})
