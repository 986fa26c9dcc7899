#!/usr/bin/env python3
# Bug R42.
"""Threads that call MPI under `omp critical`, an OpenMP lock or a mutex must replay: from the start, and from checkpoints."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("critical", "serialized", "500ms"), ("critical", "multiple", "600s"),
                               ("lock", "multiple", "500ms"), ("queue", "multiple", "600s"), ("turns", "multiple", "600s")))
