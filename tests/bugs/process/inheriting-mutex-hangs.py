#!/usr/bin/env python3
# Bug M43.
"""Two threads of a restored rank can take turns at a mutex with priority inheritance."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, compile_cases(folder), "inheriting", 1, checkpoints=True))
