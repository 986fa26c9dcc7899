#!/usr/bin/env python3
# Bug R42. Expected to fail.
"""Threads that call MPI under one mutex must replay although the same code takes another, if neither is static."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("heap", "multiple", "600s"), source="beside_locks.cpp"))
