#!/usr/bin/env python3
# Bug M42.
"""A program that executes itself again keeps its open files, their positions and its umask, also on a replay."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "keeps_across_exec.c"), "plain", "123 600"))
