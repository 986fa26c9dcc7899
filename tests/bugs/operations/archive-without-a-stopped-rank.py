#!/usr/bin/env python3
# Bug H802.
"""A signal stops one rank of six. Generations must be committed and archived without it, and a restart from such a set, in
which its checkpoint is older than the others, must give the right bytes."""
import os
import signal
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, Launcher, expected, main, need, within

STEPS = 800


def scenario(pool):
    pool.found(3)
    archive = pool.folder / "archive"
    job = pool.run(6, STEPS, 10000, options=[*OFTEN, "--archive", archive, "--archive-every", "1s"])
    need("a set", lambda: job.events("archived"))
    os.kill(job.places()[3][1], signal.SIGSTOP)
    sets = len(job.events("archived"))
    # Two may be of generations that it had joined.
    if not within(40, lambda: len(job.events("archived")) >= sets + 3):
        return False, f"nothing is archived while one rank is stopped: {job.said()}"
    pool.ask("cancel", "1")
    job.wait(30)
    again = Launcher(pool, "restart", [archive], job.directory)
    code, whole = again.wait(60), expected(6, STEPS)
    return code == 0 and job.text() + again.text() == whole, f"the restart ended with {code}: {again.said()}"


main(scenario)
