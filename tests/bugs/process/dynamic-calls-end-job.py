#!/usr/bin/env python3
# Bug R42. Expected to fail.
"""Threads that send in a loop with a dynamic schedule must replay, if the result does not depend on their order."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("dynamic", "multiple", "600s")))
