#!/usr/bin/env python3
# Bug I14.
"""FICLONE on the job's files must work, or fail as on a file system that cannot clone."""
import sys

sys.dont_write_bytecode = True
from newer_calls import check

check(["clone"])
