#!/usr/bin/env python3
# Bug M75.
"""A second thread that begins to call MPI must do so at the same point in a replay, although the first has polled more or less often."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("20", "late", "600s"), source="polls_then_second_thread.c"))
