#!/usr/bin/env python3
# Bug M75.
"""A master thread that tests its requests until the team is done must replay under `MPI_THREAD_MULTIPLE` too."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("waits", "multiple", "600s"), source="polls_while_team_works.c"))
