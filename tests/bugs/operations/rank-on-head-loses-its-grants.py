#!/usr/bin/env -S unshare --mount --propagation private python3
# Bug I18.
"""The pool has a head with `--slots 0`, and loses a worker. The children of its ranks must still write the job's directory."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from rig import OFTEN, main, need

RANKS = 6


def scenario(pool):
    # Temporary folders are writable on the head too. The mount is this script's own.
    pool.tmpfs(Path("/srv"), "64M")
    (directory := Path("/srv/run")).mkdir()
    pool.found(3)
    pool.slots = 0
    pool.add()
    need("four coordinators", lambda: len(pool.seats()) == 4)
    job = pool.run(RANKS, options=OFTEN, program="touches", directory=directory)
    job.await_saved(RANKS)
    pool.destroy(job.places()[0][0])
    need("the replay", lambda: len(job.events("caught_up")) >= 2)
    job.await_saved(RANKS)
    (directory / "go").touch()
    return job.wait(60) == 0 and job.text() == "0\n" * RANKS, f"the children ended with {job.text().split()}"


main(scenario)
