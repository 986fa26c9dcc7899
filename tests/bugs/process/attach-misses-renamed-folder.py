#!/usr/bin/env python3
# Bug M473.
"""A rank must stay in its folder after `attach`, also if it has not used that since a renaming from outside the job."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: renamed_from_outside(folder, "renaming-unseen"))
