#!/usr/bin/env python3
# Bug M120.
"""A thread that has been cancelled must not end in `pthread_mutex_lock` when a snapshot is taken."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("cancel", "serialized", "300ms"), source="beside_locks.cpp"))
