#!/usr/bin/env python3
# Bug M473.
"""A rank that has followed a renaming from outside the job must stay in its folder after `attach`."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: renamed_from_outside(folder, "renaming-seen"))
