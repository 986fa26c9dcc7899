#!/usr/bin/env python3
# Bug M160. Expected to fail.
"""Threads fill one buffer in a critical section, and whichever finds it full sends it. That must replay."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("buffer", "serialized", "600s"), source="fills_shared_buffer.c"))
