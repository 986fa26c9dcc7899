#!/usr/bin/env python3
# Bug M40.
"""A shared mapping of a removed file shows what another rank writes to that, also after a restore."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "kernel_state.c", "-pthread"), "removed-mapping", 2, checkpoints=True))
