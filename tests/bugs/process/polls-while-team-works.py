#!/usr/bin/env python3
# Bug M75.
"""A master thread that tests its requests until the team is done must replay, whether or not those polls end them."""
import sys
sys.dont_write_bytecode = True
from calls_under_locks import main, replay_all

main(lambda folder: replay_all(folder, ("waits", "funneled", "500ms"), ("sends", "funneled", "600s"), source="polls_while_team_works.c"))
