#!/usr/bin/env python3
# Bug R41.
"""A replay must find in a folder what `scandirat` first found there."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, compile_cases(folder), "listing", 2))
