#!/usr/bin/env python3
# Bug I10.
"""An alarm that came while the first thread slept at an OpenMP barrier must replay there."""
import sys

sys.dont_write_bytecode = True
from team_flag import check

check("timer", "passive", 10)
