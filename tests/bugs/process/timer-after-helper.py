#!/usr/bin/env python3
# Bug M100.
"""Under `MPI_THREAD_SERIALIZED`, the first thread's `MPI_Wtime` must replay although a helper made the last call."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("alone", "serialized", "600s"), ("alone", "serialized", "500ms")))
