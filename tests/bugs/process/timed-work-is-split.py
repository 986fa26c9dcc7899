#!/usr/bin/env python3
# Bug M561.
"""Pieces of work that time themselves must be given the same times, however a replay shares them out between two loops."""
import sys
sys.dont_write_bytecode = True
from added_readings import main, replay

main(lambda folder: replay(folder, "split"))
