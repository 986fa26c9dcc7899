#!/usr/bin/env python3
# Bug M40.
"""After a restore, a shared mapping shows what a command and a later writer have written."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, compile_cases(folder), "restored-mapping", 23, checkpoints=True))
