#!/usr/bin/env python3
# Bug I15.
"""A pipe with O_DIRECT must keep its packets apart through a restore."""
import sys

sys.dont_write_bytecode = True
from rare_state import check

check("packets")
