#!/usr/bin/env python3
# Bug M40.
"""A shared mapping of a file shows what a rank that opened it later wrote before a barrier. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 2, {"later-writer": 2}))
