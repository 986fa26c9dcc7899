#!/usr/bin/env python3
# Bug K100.
"""A replay fails at a step that the first run had passed: by MPI_Abort, by exit, or by a longer message to a rank that was lost too.
That is a difference, so the job must halt with its checkpoints, and go on once a try matches."""
import sys

sys.dont_write_bytecode = True
from fickle import replay_otherwise
from rig import main, within


def scenario(pool):
    pool.found(3)
    for number, way in enumerate(("abort", "exit", "size"), 1):
        job = replay_otherwise(pool, way)
        if job.code() != 69:
            return False, f"{way} gave code {job.code()}: {job.said()}"
        # The sender of the longer message does not try again.
        if way == "size":
            break
        again = pool.attach(number)
        if not within(60, lambda again=again: again.lines() > 100):
            return False, f"after {way} the job is {pool.job(number)}: {again.said()}"
        pool.ask("cancel", number)
    return True, "each halted the job"


main(scenario)
