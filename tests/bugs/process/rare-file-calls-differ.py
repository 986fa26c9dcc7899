#!/usr/bin/env python3
# Bug M41.
"""Rarer file calls do what they do under MPICH. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"renamed-folder": 1, "reopened": 6, "linked": 3, "rare": 311, "masked": 0, "unmasked": 0o66}))
