#!/usr/bin/env python3
# Bug I13.
"""A child from pidfd_spawn must run once."""
import sys

sys.dont_write_bytecode = True
from newer_calls import check
from other_glibc import since_2_41

check(["pidfd_spawn", "pidfd_spawnp"], since_2_41())
