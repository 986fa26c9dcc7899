#!/usr/bin/env python3
# Bug L400.
"""A child that a restart runs again may read a file that has been put back, however the job had changed it, and after a
second restart too. It may open it for update if all of it has been put back. But if an older file had taken its name
between the child's start and the set, the job must stop."""
import sys
sys.dont_write_bytecode = True
from amid_child import *

CASES = [(way, READS, "") for way in ("remove", "replace", "move", "command", "twice", "mode")]
CASES += [("rewrite", UPDATES, ""), ("swap", READS, "which it reads, has changed")]

main(lambda folder: check(folder, CASES))
