#!/usr/bin/env python3
# Bug I17.
"""A blocked SIGTERM or SIGHUP that a rank has sent itself must outlast a restore."""
import sys

sys.dont_write_bytecode = True
from rare_state import check

check("signals")
