#!/usr/bin/env python3
# Bug M43.
"""The owner of a robust mutex is seen to die, also if it is a restored thread."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "dies_with_mutex.c", "-pthread"), "robust", 1, checkpoints=True))
