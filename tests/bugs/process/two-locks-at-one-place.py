#!/usr/bin/env python3
# Bug M122.
"""Threads that call MPI under one mutex must replay although the same code takes another a varying number of times."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("locks", "serialized", "500ms"), ("locks", "multiple", "600s"), source="beside_locks.cpp"))
