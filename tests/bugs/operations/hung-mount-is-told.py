#!/usr/bin/env python3
# Bug T14.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A lost rank goes to a spare whose mount of the job's directory hangs. The job must say so, and go on when the mount does.

With the argument `lasting` it hangs for good, and the rank must go elsewhere."""
import os
import shutil
import signal
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within

RANKS = 3


def scenario(pool):
    (directory := pool.folder / "job").mkdir()
    pool.found(RANKS, slots=1)
    job = pool.run(RANKS, 10**9, 50000, options=OFTEN, directory=directory)
    job.await_saved(RANKS)
    spare = pool.add(wrapper=["sh", "-c", f'bindfs -o attr_timeout=0,entry_timeout=0 {directory} {directory} && exec "$@"', "sh"])
    need("four coordinators", lambda: len(pool.seats()) == 4)
    server, = pool.named(spare, "bindfs")
    os.kill(server, signal.SIGSTOP)
    pool.destroy(job.places()[1][0])
    if not within(45, lambda: pool.job()[0] == "paused"):
        return False, f"the job is {pool.job()}, with its ranks on {job.places()}"
    if "lasting" in sys.argv:
        return job.moves(90), f"the job is {pool.job()}, with its ranks on {job.places()}"
    os.kill(server, signal.SIGCONT)
    return job.moves(60), "the job said that it was paused"


if not shutil.which("bindfs") or not os.access("/dev/fuse", os.W_OK):
    sys.exit(77)
main(scenario)
