#!/usr/bin/env python3
# Bug L400.
"""A child reads its input, and the job gives that another hard link after the set. A restart must go on."""
import sys
sys.dont_write_bytecode = True
from amid_child import *

main(lambda folder: check(folder, [("link", READS)]))
