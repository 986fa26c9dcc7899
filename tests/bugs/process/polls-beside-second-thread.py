#!/usr/bin/env python3
# Bug M75. Expected to fail.
"""A thread that polls until a helper is done must replay, also after another thread has called MPI."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("20", "early", "600s"), source="polls_then_second_thread.c"))
