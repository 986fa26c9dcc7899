#!/usr/bin/env python3
# Bug M150.
"""A replay must not stand still at a mutex that was once held across MPI calls, and is now taken without any."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_promptly

main(lambda folder: replay_promptly(folder, ("first", "serialized", "600s"), ("others", "multiple", "600s"), ("first", "multiple", "500ms")))
