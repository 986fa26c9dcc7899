#!/usr/bin/env python3
# Bug M151. Expected to fail.
"""A replay must not stand still at a mutex that is taken without an MPI call before it is first held across one."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_promptly

main(lambda folder: replay_promptly(folder, ("before", "serialized", "600s")))
